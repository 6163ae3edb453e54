#include "bench/workload/workloads.h"

#include <algorithm>

#include "bench/workload/burst.h"
#include "bench/workload/drawn.h"
#include "bench/workload/flood.h"

namespace poolkv::bench {
namespace {

constexpr Duration kTimeToSave = 100ms;

// `progress` is the share of the trace that has gone by when the block first appears.
uint32_t draw_size(const std::string& mix, double progress, Random& random) {
  if (mix == "swing") {
    const uint32_t turns[] = {draw_block_size(random), kSmallestBlock, kLargestBlock,
                              kSmallestBlock};
    return turns[static_cast<size_t>(progress * 8) % std::size(turns)];
  }
  const uint32_t least = mix == "large" ? kLargestBlock / 2 : kSmallestBlock;
  return least + static_cast<uint32_t>(random.below(kLargestBlock - least));
}

void resize_blocks(Trace& trace, const std::string& mix, Random& random) {
  std::vector<uint32_t> sizes(trace.keys);
  for (Request& request : trace.requests) {
    for (Block& block : request.blocks) {
      if (sizes[block.key] == 0) {
        sizes[block.key] = draw_size(mix, 1.0 * request.due / trace.length(), random);
      }
      block.size = sizes[block.key];
    }
  }
}

// A request for one new block, like some request of the warm-up.
Request scattered(Trace& trace, size_t warm_up_requests, Random& random) {
  const Request& model = trace.requests[random.below(warm_up_requests)];
  return {.due = model.due,
          .host = model.host,
          .worker = model.worker,
          .blocks = {{trace.keys++, model.blocks.back().size}}};
}

}  // namespace

Trace generate(const std::string& name, const Recipe& recipe) {
  return name == "chat"      ? generate_chat(recipe)
         : name == "recency" ? generate_recency(recipe)
         : name == "drawn"   ? generate_drawn(recipe)
         : name == "burst"   ? generate_burst(recipe)
         : name == "long"    ? generate_long_prompts(recipe)
                             : generate_flood(recipe);
}

void Variation::declare(Flags& flags) {
  flags.add_choice("--sizes", &sizes, {"own", "uniform", "large", "swing"},
                   "Other sizes: any from 256 KiB or from 4 MiB to 8 MiB, or changing in turns");
  flags.add("--pinned", &pinned, "The share of the capacity to pin, in scattered blocks");
  flags.add("--held", &held, "The share that readers hold to the end, in scattered blocks");
}

void Variation::apply(Trace& trace, uint64_t capacity, uint64_t seed) const {
  Random random(seed);
  if (sizes != "own") {
    resize_blocks(trace, sizes, random);
  }
  const Duration end = trace.length();
  const size_t early = std::max<size_t>(
      1,
      std::ranges::lower_bound(trace.requests, trace.warm_up() - kTimeToSave, {}, &Request::due) -
          trace.requests.begin());
  for (double left = pinned * static_cast<double>(capacity); left > 0;) {
    Request put = scattered(trace, early, random);
    put.op = Op::kPut;
    put.pin = true;
    left -= put.blocks[0].size + 1;
    trace.requests.push_back(put);
  }
  for (double left = held * static_cast<double>(capacity); left > 0;) {
    Request restore = scattered(trace, early, random);
    left -= restore.blocks[0].size + 1;
    trace.requests.push_back(restore);
    restore.due += kTimeToSave;
    restore.hold = end - restore.due;
    trace.requests.push_back(restore);
  }
  std::ranges::stable_sort(trace.requests, {}, &Request::due);
}

}  // namespace poolkv::bench
