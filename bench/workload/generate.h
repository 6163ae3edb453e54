// The built-in workloads. Unless one says otherwise, blocks run from 256 KiB to 8 MiB, with a mean
// near 1 MiB.
#pragma once

#include "base/bytes.h"
#include "base/random.h"
#include "bench/workload/trace.h"

namespace poolkv::bench {

inline constexpr uint32_t kSmallestBlock = 256 * kKiB;
inline constexpr uint32_t kLargestBlock = 8 * kMiB;

uint32_t draw_block_size(Random& random);

// At load 1. A host of the target fleet carries load 20: in `chat`, 2,000 gets and 500 puts a
// second.
inline constexpr double kBlocksPerHostSecond = 125;

struct Recipe {
  Layout layout;
  uint64_t capacity =
      0;  // Bytes of distinct values that the store can hold. Scales reuse distances.
  double load = 1;
  Duration length{};  // Zero: as long as it takes the first quarter to fill the capacity, or 20 s.
  uint64_t seed = 1;
};

// Conversations that open with one of a few hot system prompts, grow with each turn and move
// between hosts. About four blocks are read for each that is saved.
Trace generate_chat(const Recipe& recipe);

// Single blocks whose reuse distances are exponential, with the capacity as their mean: nothing but
// recency predicts reuse.
Trace generate_recency(const Recipe& recipe);

// Sessions on long documents, each turn on a random host: 3,000 blocks at the median, and 16,000 at
// most. Blocks have 3 MB, or less if the capacity would not hold eight median prompts.
Trace generate_long_prompts(const Recipe& recipe);

}  // namespace poolkv::bench
