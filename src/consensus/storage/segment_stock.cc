#include "consensus/storage/segment_stock.h"

namespace poolkv::consensus {
namespace {

constexpr std::string_view kSegmentPrefix = "log-";
constexpr std::string_view kSparePrefix = "spare-";
constexpr size_t kMaxSpares = 8;

FolderEntry numbered(const Folder& folder, std::string_view prefix, uint64_t number) {
  return folder / (std::string(prefix) + std::to_string(number));
}

}  // namespace

std::vector<Position> list_segments(const Folder& folder) {
  return list_numbered(folder, kSegmentPrefix);
}

FolderEntry segment_file(const Folder& folder, Position start) {
  return numbered(folder, kSegmentPrefix, start);
}

SegmentStock::SegmentStock(Folder folder) : folder_(std::move(folder)) {
  // If the log has been cut short, an old spare's records could pass for new ones.
  for (const uint64_t number : list_numbered(folder_, kSparePrefix)) {
    numbered(folder_, kSparePrefix, number).remove();
  }
  const std::vector<Position> found = list_segments(folder_);
  segments_.assign(found.begin(), found.end());
  thread_ = std::jthread([this](const std::stop_token& stop) { run(stop); });
}

Result<Fd> SegmentStock::begin_segment(Position start) {
  FolderEntry source = folder_ / "log-new";
  std::unique_lock lock(mutex_);
  if (!spares_.empty()) {
    source = std::move(spares_.back());
    spares_.pop_back();
  }
  lock.unlock();
  Result<Fd> file = open_for_writing(source);
  if (!file) {
    return file;
  }
  if (const auto renamed = source.rename_durably_to(segment_file(folder_, start)); !renamed) {
    return renamed.error();
  }
  lock.lock();
  if (segments_.empty() || segments_.back() != start) {
    segments_.push_back(start);
  }
  ++changes_;
  changed_.notify_one();
  return file;
}

bool SegmentStock::has_spare() {
  const std::lock_guard lock(mutex_);
  return !spares_.empty();
}

std::vector<Path> SegmentStock::files() {
  const std::lock_guard lock(mutex_);
  std::vector<Path> paths;
  std::ranges::transform(segments_, std::back_inserter(paths),
                         [&](Position start) { return segment_file(folder_, start).path(); });
  return paths;
}

void SegmentStock::trim(Position position) {
  const std::lock_guard lock(mutex_);
  trimmed_ = position;
  ++changes_;
  changed_.notify_one();
}

void SegmentStock::run(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  uint64_t seen = 0;
  while (changed_.wait(lock, stop, [&] { return changes_ != seen; }) && !stop.stop_requested()) {
    const std::optional<Position> trimmed = take_trimmed();
    const bool is_wanted = spares_.size() < (trimmed ? kMaxSpares : 1);
    if (!trimmed) {
      seen = changes_;
    }
    lock.unlock();
    const FolderEntry spare = name_a_spare();
    bool is_made = false;
    if (trimmed) {
      is_made = segment_file(folder_, *trimmed).rename_to(spare) && is_wanted;
    } else {
      is_made = is_wanted && prewrite(spare);
    }
    if (!is_made) {
      spare.remove();
    }
    lock.lock();
    if (is_made) {
      spares_.push_back(spare);
    }
  }
}

std::optional<Position> SegmentStock::take_trimmed() {
  if (segments_.size() < 2 || segments_[1] > trimmed_) {
    return std::nullopt;
  }
  const Position start = segments_.front();
  segments_.pop_front();
  return start;
}

FolderEntry SegmentStock::name_a_spare() {
  return numbered(folder_, kSparePrefix, ++spares_made_);
}

bool SegmentStock::prewrite(const FolderEntry& spare) {
  const Result<Fd> file = open_for_writing(spare);
  // Larger writes would make larger pages in the cache, and every sync walks the whole of its page.
  const Bytes zeros(16 * kKiB);
  for (uint64_t end = zeros.size(); end <= kSegmentBytes; end += zeros.size()) {
    // Synced in pieces, so that the log's own syncs never queue behind much.
    if (!file || !write_at(*file, end - zeros.size(), zeros) || (end % kMiB == 0 && !sync(*file))) {
      return false;
    }
  }
  return true;
}

}  // namespace poolkv::consensus
