#include "owner/space/eviction/reuse_weights.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>

namespace poolkv::owner {
namespace {

constexpr ReuseClass kAlone = 0;
constexpr ReuseClass kEndOfChain = 1;  // Often a partial block, which the next turn replaces.
constexpr ReuseClass kFirstInChain = protocol::kMostUses + 1;

constexpr double kFading = 1 - 1.0 / 64;
// Each kind starts with this many reads at the average rate, so that it is average until proven
// otherwise, and returns to average when the evidence fades.
constexpr double kPriorReads = 2;
// The youngest values are in no danger, so their reads say nothing about what to evict.
constexpr double kYoungShare = 0.1;

}  // namespace

ReuseClass class_of(uint8_t uses, protocol::ChainPosition position) {
  if (uses > 1) {
    return uses;
  }
  if (position.index + 1 >= position.length) {
    return position.length <= 1 ? kAlone : kEndOfChain;
  }
  const size_t depth = std::bit_width((unsigned{position.index} + position.length) / 4);
  return static_cast<ReuseClass>(std::min(kFirstInChain + depth, protocol::kReuseClasses - 1));
}

void ReuseLearner::fit() {
  std::array<Cell, protocol::kReuseClasses> totals{};  // With `seen` as the reads to be expected.
  for (size_t age = first_age_that_counts(); age < kAges; ++age) {
    const double rate = average_read_rate(age);
    for (size_t kind = 0; kind < totals.size(); ++kind) {
      totals[kind].reads += cells_[kind][age].reads;
      totals[kind].seen += cells_[kind][age].seen * rate;
    }
  }
  for (size_t kind = 0; kind < totals.size(); ++kind) {
    weights_[kind] =
        static_cast<float>((totals[kind].reads + kPriorReads) / (totals[kind].seen + kPriorReads));
    for (Cell& cell : cells_[kind]) {
      cell.reads *= kFading;
      cell.seen *= kFading;
    }
  }
}

// Two buckets for each doubling, from a millisecond up.
size_t ReuseLearner::bucket_of(Duration age) {
  const double milliseconds = std::max(0.0, in_seconds(age) * 1000);
  return std::min(kAges - 1, static_cast<size_t>(2 * std::log2(1 + milliseconds)));
}

size_t ReuseLearner::first_age_that_counts() const {
  std::array<double, kAges> seen{};
  for (const auto& row : cells_) {
    for (size_t age = 0; age < kAges; ++age) {
      seen[age] += row[age].seen;
    }
  }
  std::partial_sum(seen.begin(), seen.end(), seen.begin());
  return std::ranges::lower_bound(seen, kYoungShare * seen.back()) - seen.begin();
}

// Of a value whose worth is one.
double ReuseLearner::average_read_rate(size_t age) const {
  Cell all;
  for (size_t kind = 0; kind < cells_.size(); ++kind) {
    all.reads += cells_[kind][age].reads;
    all.seen += cells_[kind][age].seen * weights_[kind];
  }
  return all.reads / std::max(1.0, all.seen);
}

}  // namespace poolkv::owner
