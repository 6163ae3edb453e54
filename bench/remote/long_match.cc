#include "bench/common/histogram.h"
#include "bench/remote/scenarios.h"

namespace poolkv::bench {
namespace {

constexpr size_t kMatchedKeys = 16'000;
constexpr uint64_t kMatchedBlockBytes = 4 * kKiB;
constexpr Duration kUntilIdle = 50ms;

}  // namespace

Result<> measure_long_match(Testbed& testbed, uint32_t samples, Report& report) {
  const auto stock = testbed.stock(kMatchedKeys, kMatchedBlockBytes);
  if (!stock) {
    return stock.error();
  }
  Histogram waits;
  for (uint32_t sample = 0; sample < samples; ++sample) {
    std::this_thread::sleep_for(kUntilIdle);
    const Time start = Clock::now();
    if (Result<> matched = testbed.match(*stock); !matched) {
      return matched;
    }
    waits.record(Clock::now() - start);
  }
  report.set("match.keys", kMatchedKeys);
  report.set("match.p50_us", waits.percentile_us(0.5));
  report.set("match.p99_us", waits.percentile_us(0.99));
  return {};
}

}  // namespace poolkv::bench
