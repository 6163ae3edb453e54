// Each of these adds its rows to the report.
#pragma once

#include "bench/common/report.h"
#include "bench/remote/bare_tcp.h"
#include "bench/remote/cold_buffers.h"
#include "bench/remote/testbed.h"

namespace poolkv::bench {

// Between two timings, long enough for every thread to fall asleep.
inline constexpr Duration kPause = 300us;

inline constexpr uint64_t kStockBytes = 768 * kMiB;  // More than the caches hold.
// Small, so that the reader's host forgets what the crowd restores.
inline constexpr uint64_t kReadersPoolBytes = 512 * kMiB;

// Gets and restores of unseen blocks, in turns with the bare copies of the same bytes.
Result<> measure_against_the_wire(Testbed& testbed, BareTcp& bare, uint32_t samples,
                                  Report& report);

// The same into the caller's buffers, without a `match` and after one.
Result<> measure_copies_against_the_wire(Testbed& testbed, BareTcp& bare, uint32_t samples,
                                         Report& report);

// Restores of single unseen blocks into buffers, 2,000 a second, on a host that also saves 500.
Result<> measure_full_rate(Testbed& testbed, uint32_t samples, Report& report);
uint64_t full_rate_stock_bytes(uint32_t samples);

// One restore of an unseen prefix into buffers, against the bare rate, and what it evicts.
inline constexpr uint64_t kLongPrefixBlockBytes = 3'000'000;
Result<> measure_long_prefix(Testbed& testbed, BareTcp& bare, uint32_t blocks, Report& report);

// Matches of a million tokens' keys on an idle fleet. None has a copy on the reader's host.
Result<> measure_long_match(Testbed& testbed, uint32_t samples, Report& report);

// Locates and prefetches of short and long chains on an idle fleet, beside matches.
Result<> measure_routing(Testbed& testbed, uint32_t samples, Report& report);

// Restores into buffers beside their fetch alone and their copy alone, and streams.
Result<> measure_overlap(Testbed& testbed, uint32_t samples, Report& report);

// Small gets while large restores, saves and repair go as fast as they can. The last owner
// restarts.
Result<> measure_small_behind_large(Testbed& testbed, uint32_t samples, Report& report);

// Gets of blocks that have one copy on an owner that is slow, stopped or dead. That owner ends.
Result<> measure_bad_source(Testbed& testbed, uint32_t samples, Report& report);

}  // namespace poolkv::bench
