#include "bench/workload/storm.h"

#include <cmath>
#include <deque>

#include "bench/workload/generate.h"

namespace poolkv::bench {
namespace {

struct Plan {
  const char* name;
  double turnovers;
  uint32_t size = 0;  // Zero for the usual mix, with odd sizes.
  double pace = 1;
  bool keeps_empty = false;  // By deleting old blocks as new ones come.
};

constexpr Plan kPlans[] = {
    {.name = "warm-up", .turnovers = 0.5, .keeps_empty = true},
    {.name = "empty", .turnovers = 2, .keeps_empty = true},
    {.name = "filling", .turnovers = 0.75},
    {.name = "full", .turnovers = 5},
    {.name = "smallest", .turnovers = 1.1, .size = kSmallestBlock},
    {.name = "largest", .turnovers = 1.1, .size = kLargestBlock},
    {.name = "smallest again", .turnovers = 1.1, .size = kSmallestBlock},
    {.name = "mixed again", .turnovers = 1.1},
    {.name = "burst", .turnovers = 1, .pace = 4},
};

constexpr uint32_t kPutsPerGet = 4;
constexpr uint64_t kKeptWhileEmpty = 4;  // As a divisor of the capacity.

class StormAuthor {
 public:
  StormAuthor(Layout layout, uint64_t capacity, uint64_t seed)
      : layout_(layout), capacity_(capacity), random_(seed) {}

  void add_phase(const Plan& plan, double bytes_per_second) {
    const Duration begin = now_;
    const double mean_size = plan.size > 0 ? plan.size : kMiB;
    const double mean_gap = mean_size / (bytes_per_second * plan.pace);
    for (double left = plan.turnovers * static_cast<double>(capacity_); left > 0;) {
      now_ += duration_cast<Duration>(-std::log(1 - random_.fraction()) * mean_gap * 1s);
      const Block block{storm_.trace.keys++, plan.size > 0 ? plan.size : draw_block_size(random_)};
      left -= block.size;
      put(block, plan.keeps_empty);
    }
    storm_.phases.push_back({plan.name, begin, now_});
  }

  Storm finish() { return std::move(storm_); }

 private:
  void put(Block block, bool keeps_empty) {
    add(Op::kPut, block);
    recent_.push_back(block);
    recent_bytes_ += block.size;
    while (recent_bytes_ > capacity_ / kKeptWhileEmpty) {
      if (keeps_empty) {
        add(Op::kDelete, recent_.front());
      }
      recent_bytes_ -= recent_.front().size;
      recent_.pop_front();
    }
    if (block.key % kPutsPerGet == 0 && !recent_.empty()) {
      add(Op::kGet, recent_[recent_.size() / 2]);
    }
  }

  void add(Op op, Block block) {
    storm_.trace.requests.push_back(
        {.due = now_,
         .host = static_cast<uint32_t>(random_.below(layout_.hosts)),
         .worker = static_cast<uint32_t>(random_.below(layout_.workers)),
         .op = op,
         .blocks = {block}});
  }

  Layout layout_;
  uint64_t capacity_;
  Random random_;
  Storm storm_;
  Duration now_{};
  std::deque<Block> recent_;
  uint64_t recent_bytes_ = 0;
};

}  // namespace

Storm generate_storm(Layout layout, uint64_t capacity, double bytes_per_second, uint64_t seed) {
  StormAuthor author(layout, capacity, seed);
  for (const Plan& plan : kPlans) {
    author.add_phase(plan, bytes_per_second);
  }
  return author.finish();
}

Trace generate_sprint(Layout layout, uint64_t capacity, uint64_t seed) {
  Random random(seed);
  Trace trace;
  for (uint64_t bytes = 0; bytes < capacity / 4 * 3;) {
    const Block block{trace.keys++, draw_block_size(random)};
    bytes += block.size;
    trace.requests.push_back({.host = block.key % layout.hosts,
                              .worker = block.key / layout.hosts % layout.workers,
                              .op = Op::kPut,
                              .blocks = {block}});
  }
  return trace;
}

}  // namespace poolkv::bench
