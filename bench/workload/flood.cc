#include "bench/workload/flood.h"

#include <algorithm>
#include <deque>

#include "bench/workload/draw.h"

namespace poolkv::bench {
namespace {

constexpr Duration kLength = 40s;
constexpr Duration kFloodBegins[] = {14s, 23s, 32s};
constexpr Duration kFloodLength = 3s;
constexpr uint64_t kFloodChainBytes = 18 * kMiB;

// These are for a capacity of this many bytes.
constexpr double kReferenceCapacity = 7.6 * kGiB;
constexpr double kFloodBytesPerSecond = 5e9;
constexpr double kRestoresPerSecond = 500;
constexpr double kConversations = 600;

constexpr double kChanceOfNewConversation = 0.25;
constexpr uint32_t kConversationSizes[] = {256 * kKiB, 288 * kKiB, 352 * kKiB};
constexpr size_t kTurnBlocks = 8;
constexpr size_t kMostFloodBlocks = 64;

class FloodAuthor {
 public:
  explicit FloodAuthor(const Recipe& recipe)
      : recipe_(recipe),
        scale_(static_cast<double>(recipe.capacity) / kReferenceCapacity),
        random_(recipe.seed) {}

  Trace write() && {
    add_conversations();
    for (const Flood& flood : floods_of(recipe_.seed)) {
      add_flood(flood);
    }
    std::ranges::stable_sort(trace_.requests, {}, &Request::due);
    return std::move(trace_);
  }

 private:
  Duration gap(double rate) {
    return duration_cast<Duration>(1s * exponential(random_) / (rate * scale_));
  }

  void add_conversations() {
    const auto most = static_cast<size_t>(kConversations * scale_) + 1;
    std::deque<std::vector<Block>> live;
    for (Duration now{}; (now += gap(kRestoresPerSecond)) < kLength;) {
      const bool is_new = live.size() <= most / 3 || happens(kChanceOfNewConversation, random_);
      if (is_new) {
        live.emplace_front();
        live.resize(std::min(live.size(), most));
      }
      std::vector<Block>& blocks = live[is_new ? 0 : random_.below(live.size())];
      const uint32_t size = is_new ? kConversationSizes[random_.below(3)] : blocks.front().size;
      grow(blocks, std::min(kTurnBlocks, kMostFloodBlocks - blocks.size()), size);
      add(now, recipe_.layout.hosts, Op::kRestore, blocks);
    }
  }

  void add_flood(const Flood& flood) {
    for (Duration now = flood.begin;
         (now += gap(kFloodBytesPerSecond / kFloodChainBytes)) < flood.end;) {
      std::vector<Block> blocks;
      grow(blocks, kFloodChainBytes / flood.block_size, flood.block_size);
      add(now, std::max(1U, recipe_.layout.hosts / 2), Op::kPut, std::move(blocks));
    }
  }

  void grow(std::vector<Block>& blocks, size_t count, uint32_t size) {
    std::generate_n(std::back_inserter(blocks), count, [&] { return Block{trace_.keys++, size}; });
  }

  void add(Duration due, uint32_t hosts, Op op, std::vector<Block> blocks) {
    trace_.requests.push_back(
        {.due = due,
         .host = static_cast<uint32_t>(random_.below(hosts)),
         .worker = static_cast<uint32_t>(random_.below(recipe_.layout.workers)),
         .op = op,
         .blocks = std::move(blocks)});
  }

  const Recipe& recipe_;
  double scale_;
  Random random_;
  Trace trace_;
};

bool is_flood(const Request& request) {
  return request.op == Op::kPut && !request.pin;
}

}  // namespace

Trace generate_flood(const Recipe& recipe) {
  return FloodAuthor(recipe).write();
}

// One size from each third of the range, in any order.
std::vector<Flood> floods_of(uint64_t seed) {
  constexpr size_t kCount = std::size(kFloodBegins);
  Random random(~seed);
  const size_t first = random.below(kCount);
  std::vector<Flood> floods;
  for (const Duration begin : kFloodBegins) {
    const double place =
        (static_cast<double>((first + floods.size()) % kCount) + random.fraction());
    const double size = kSmallestBlock * std::pow(kLargestBlock / kSmallestBlock, place / kCount);
    floods.push_back({begin, begin + kFloodLength, static_cast<uint32_t>(size)});
  }
  return floods;
}

Trace without_floods(Trace trace) {
  std::erase_if(trace.requests, is_flood);
  return trace;
}

Trace one_flood(Trace trace, const Flood& flood) {
  const Duration from = flood.begin - kFloodLength / 3;  // Then the flood is not in the warm-up.
  std::erase_if(trace.requests, [&](const Request& request) {
    return request.due < from || request.due >= flood.end;
  });
  for (Request& request : trace.requests) {
    request.due -= from;
  }
  return trace;
}

}  // namespace poolkv::bench
