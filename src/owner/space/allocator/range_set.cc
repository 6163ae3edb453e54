#include "owner/space/allocator/range_set.h"

#include <algorithm>
#include <bit>
#include <numeric>

#include "base/check.h"
#include "pool/shared_index_writer.h"

namespace poolkv::owner {
namespace {

// Which doubling a size lies in, and which step within it.
std::pair<size_t, size_t> size_class(uint64_t size, uint64_t steps) {
  const uint64_t bounded = std::clamp(size, steps, pool::kSegmentBytes);
  const size_t doubling = std::bit_width(bounded / steps) - 1;
  return {doubling, (bounded >> doubling) - steps};
}

}  // namespace

void RangeSet::add(Range range) {
  if (range.begin % pool::kSegmentBytes != 0) {
    if (const auto before = containing(range.begin - 1)) {
      POOLKV_CHECK(before->end == range.begin);
      erase(*before);
      range.begin = before->begin;
    }
  }
  if (range.end % pool::kSegmentBytes != 0) {
    if (const auto after = containing(range.end)) {
      POOLKV_CHECK(after->begin == range.end);
      erase(*after);
      range.end = after->end;
    }
  }
  insert(range);
}

void RangeSet::remove(Range range) {
  const auto whole = containing(range.begin);
  POOLKV_CHECK(whole && range.end <= whole->end);
  erase(*whole);
  if (whole->begin < range.begin) {
    insert({whole->begin, range.begin});
  }
  if (range.end < whole->end) {
    insert({range.end, whole->end});
  }
}

std::optional<Range> RangeSet::containing(uint64_t offset) const {
  auto entry = end_by_begin_.upper_bound(offset);
  if (entry == end_by_begin_.begin() || (--entry)->second <= offset) {
    return std::nullopt;
  }
  return Range{entry->first, entry->second};
}

std::optional<Range> RangeSet::best_fit(uint64_t size, Range avoid) const {
  for (auto entry = by_size_.lower_bound({size, 0}); entry != by_size_.end(); ++entry) {
    if (!range_of(*entry).overlaps(avoid)) {
      return range_of(*entry);
    }
  }
  return std::nullopt;
}

uint64_t RangeSet::bytes_from(uint64_t size) const {
  const auto [doubling, step] = size_class(size, kSteps);
  const auto& steps = bytes_by_step_[doubling];
  return std::reduce(steps.begin() + step, steps.end()) +
         std::reduce(bytes_by_doubling_.begin() + doubling + 1, bytes_by_doubling_.end());
}

bool RangeSet::fits(uint64_t size, uint64_t count) const {
  uint64_t found = 0;
  for (auto entry = by_size_.rbegin();
       found < count && entry != by_size_.rend() && entry->first >= size; ++entry) {
    found += entry->first / size;
  }
  return found >= count;
}

void RangeSet::insert(Range range) {
  POOLKV_CHECK(end_by_begin_.emplace(range.begin, range.end).second);
  by_size_.emplace(range.size(), range.begin);
  const auto [doubling, step] = size_class(range.size(), kSteps);
  bytes_by_step_[doubling][step] += range.size();
  bytes_by_doubling_[doubling] += range.size();
  bytes_ += range.size();
}

void RangeSet::erase(Range range) {
  end_by_begin_.erase(range.begin);
  by_size_.erase({range.size(), range.begin});
  const auto [doubling, step] = size_class(range.size(), kSteps);
  bytes_by_step_[doubling][step] -= range.size();
  bytes_by_doubling_[doubling] -= range.size();
  bytes_ -= range.size();
}

}  // namespace poolkv::owner
