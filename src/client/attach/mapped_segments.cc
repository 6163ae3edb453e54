#include "client/attach/mapped_segments.h"

#include <algorithm>

namespace poolkv::client {
namespace {

SharedSegment first_missing(const std::vector<SharedSegment>& segments,
                            const std::vector<SharedSegment>& from) {
  const auto found = std::ranges::find_if(
      segments, [&](const SharedSegment& each) { return std::ranges::count(from, each) == 0; });
  return found == segments.end() ? nullptr : *found;
}

}  // namespace

void MappedSegments::add(SharedSegment segment) {
  const std::lock_guard lock(mutex_);
  segments_.push_back(std::move(segment));
  changed_.notify_all();
}

void MappedSegments::remove(const SharedSegment& segment) {
  const std::lock_guard lock(mutex_);
  std::erase(segments_, segment);
  changed_.notify_all();
}

void MappedSegments::close() {
  const std::lock_guard lock(mutex_);
  is_closed_ = true;
  changed_.notify_all();
}

std::optional<MappedSegments::Difference> MappedSegments::await_difference(
    const std::vector<SharedSegment>& known, Duration longest) {
  std::unique_lock lock(mutex_);
  std::optional<Difference> difference;
  changed_.wait_for(lock, longest,
                    [&] { return (difference = difference_from(known)).has_value(); });
  return difference;
}

std::optional<MappedSegments::Difference> MappedSegments::difference_from(
    const std::vector<SharedSegment>& known) const {
  if (SharedSegment removed = first_missing(known, segments_)) {
    return Difference{std::move(removed), /*is_added=*/false};
  }
  if (SharedSegment added = first_missing(segments_, known)) {
    return Difference{std::move(added), /*is_added=*/true};
  }
  return is_closed_ && known.empty() ? std::optional(Difference{}) : std::nullopt;
}

}  // namespace poolkv::client
