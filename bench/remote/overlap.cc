// How far a restore into the caller's buffers overlaps its fetch with its copy.
#include <algorithm>

#include "bench/remote/scenarios.h"

namespace poolkv::bench {
namespace {

constexpr size_t kBlocks = 32;
constexpr uint64_t kBlockBytes = kMiB;
constexpr size_t kFreshPrefixesInSample = 3;
constexpr size_t kSamplesInStock = 8;  // More bytes than the caches hold.

struct OverlapTimings {
  Histogram fetch;
  Histogram copy;
  Histogram both;
  Histogram first_of_stream;
  Histogram last_of_stream;
};

Result<> record(const Result<Duration>& wait, Histogram& histogram) {
  if (!wait) {
    return wait.error();
  }
  histogram.record(*wait);
  std::this_thread::sleep_for(kPause);
  return {};
}

// The copy alone is the same call on blocks that are local.
Result<> take_sample(Testbed& testbed, Blocks blocks, MutableByteSpan room,
                     OverlapTimings& timings) {
  const auto prefix = [&](size_t which) { return blocks.subspan(which * kBlocks, kBlocks); };
  Result<> taken = record(testbed.restore_unseen(prefix(0)), timings.fetch);
  taken = taken ? record(testbed.restore_into(prefix(1), room), timings.both) : taken;
  taken = taken ? record(testbed.restore_into(prefix(1), room), timings.copy) : taken;
  if (!taken) {
    return taken;
  }
  const Result<Testbed::Streamed> streamed = testbed.restore_stream(prefix(2));
  if (!streamed) {
    return streamed.error();
  }
  timings.first_of_stream.record(streamed->first);
  return record(streamed->last, timings.last_of_stream);
}

Result<> take_samples(Testbed& testbed, size_t samples, MutableByteSpan room,
                      OverlapTimings& timings) {
  constexpr size_t kBlocksInSample = kFreshPrefixesInSample * kBlocks;
  while (timings.both.count() < samples) {
    const size_t count = std::min(samples - timings.both.count(), kSamplesInStock);
    const auto stock = testbed.stock(count * kBlocksInSample, kBlockBytes);
    if (!stock) {
      return stock.error();
    }
    for (Blocks left = *stock; !left.empty(); left = left.subspan(kBlocksInSample)) {
      if (Result<> taken = take_sample(testbed, left, room, timings); !taken) {
        return taken;
      }
    }
    testbed.remove(*stock);
  }
  return {};
}

}  // namespace

Result<> measure_overlap(Testbed& testbed, uint32_t samples, Report& report) {
  Bytes room(kBlocks * kBlockBytes);
  const auto untimed = std::make_unique<OverlapTimings>();
  const auto timings = std::make_unique<OverlapTimings>();
  Result<> taken = take_samples(testbed, kSamplesInStock, room, *untimed);
  taken = taken ? take_samples(testbed, std::max(samples / 10, 1U), room, *timings) : taken;
  if (!taken) {
    return taken;
  }
  for (const auto& [name, fraction] : {std::pair("p50", 0.5), std::pair("p90", 0.9)}) {
    const double fetch = timings->fetch.percentile_us(fraction);
    const double copy = timings->copy.percentile_us(fraction);
    const double both = timings->both.percentile_us(fraction);
    Report row;
    row.set("at", std::string(name));
    row.set("fetch_alone_us", fetch);
    row.set("copy_alone_us", copy);
    row.set("restore_into_us", both);
    row.set("over_the_slower", ratio(both, std::max(fetch, copy)));
    row.set("stream_first_us", timings->first_of_stream.percentile_us(fraction));
    row.set("stream_last_us", timings->last_of_stream.percentile_us(fraction));
    report.add_row("restore_into_of_32", row);
  }
  return {};
}

}  // namespace poolkv::bench
