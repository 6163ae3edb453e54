#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>

namespace poolkv::owner {

// A stretch of the pool, padding included.
struct Range {
  uint64_t begin = 0;
  uint64_t end = 0;

  uint64_t size() const { return end - begin; }
  bool overlaps(Range other) const { return begin < other.end && other.begin < end; }
  Range spanning(Range other) const {
    return {std::min(begin, other.begin), std::max(end, other.end)};
  }
};

// Disjoint ranges, to be found by place or by size. Neighbours merge, except across segments.
class RangeSet {
 public:
  void add(Range range);
  void remove(Range range);  // It must lie within one of the set's ranges.

  std::optional<Range> containing(uint64_t offset) const;

  // The smallest range of at least `size` that does not overlap `avoid`.
  std::optional<Range> best_fit(uint64_t size, Range avoid) const;

  // Visits the `count` largest ranges that are smaller than `size`.
  template <class Visit>
  void largest_below(uint64_t size, int count, Visit visit) const {
    for (auto entry = by_size_.lower_bound({size, 0}); count > 0 && entry != by_size_.begin();
         --count) {
      visit(range_of(*--entry));
    }
  }

  uint64_t largest() const { return by_size_.empty() ? 0 : by_size_.rbegin()->first; }
  uint64_t bytes() const { return bytes_; }
  // The bytes of the ranges that are at least as large as `size` or up to 3% less.
  uint64_t bytes_from(uint64_t size) const;
  // Whether `count` blocks of `size` would fit at once.
  bool fits(uint64_t size, uint64_t count) const;

 private:
  using SizeAndBegin = std::pair<uint64_t, uint64_t>;
  static constexpr size_t kDoublings = 26;  // From kSteps bytes to a segment.
  static constexpr size_t kSteps = 32;

  static Range range_of(SizeAndBegin entry) { return {entry.second, entry.second + entry.first}; }
  void insert(Range range);
  void erase(Range range);

  absl::btree_map<uint64_t, uint64_t> end_by_begin_;
  absl::btree_set<SizeAndBegin> by_size_;
  std::array<std::array<uint64_t, kSteps>, kDoublings> bytes_by_step_{};
  std::array<uint64_t, kDoublings> bytes_by_doubling_{};
  uint64_t bytes_ = 0;
};

}  // namespace poolkv::owner
