#pragma once

#include <poolkv/client.h>

#include "bench/common/histogram.h"

namespace poolkv::bench {

struct HitRun {
  std::string socket;
  uint32_t workers = 0;
  uint64_t block_bytes = 0;
  uint32_t keys = 0;  // Read by Zipf's law.
  Duration length{};
  double gets_per_second = 0;  // Of all the workers together. Zero is as fast as they can.
};

struct HitFigures {
  Histogram hits;           // Find, lease, view and release.
  uint64_t other_gets = 0;  // Those that had to ask the owner.
  uint64_t puts = 0;
  uint64_t wrong_answers = 0;
};

// Workers in processes of their own read and verify every byte, so each hit starts with caches as
// cold as a real one's. Another process overwrites their keys, and puts new ones to force
// evictions.
Result<HitFigures> measure_hits(const HitRun& run);

// Puts values that nobody will read, under new keys.
Result<> put_ballast(Client& client, uint64_t blocks, uint64_t block_bytes);

}  // namespace poolkv::bench
