#include "bench/common/payload.h"
#include "bench/remote/open_loop.h"
#include "bench/remote/scenarios.h"

namespace poolkv::bench {
namespace {

constexpr double kGetsPerSecond = 2000;
constexpr size_t kGetsPerPut = 4;
constexpr size_t kGetsPerSample = 3;
constexpr std::array kFullRateSizes{256 * kKiB, kMiB};

// Reads each of the blocks once.
void run_at_full_rate(Testbed& testbed, Blocks stock, OpenLoop& gets, OpenLoop& puts) {
  const uint64_t size = stock[0].size;
  const size_t saves = stock.size() / kGetsPerPut;
  const uint64_t bytes = (saves + stock.size()) * size;
  ColdBuffers buffers(bytes);
  const MutableByteSpan memory = buffers.take(bytes);
  const auto buffer = [&](size_t number) { return memory.subspan(number * size, size); };
  for (size_t number = 0; number < saves; ++number) {
    fill_payload(buffer(number), entropy());
  }
  const std::jthread saver([&] {
    puts.run(saves, kGetsPerSecond / kGetsPerPut,
             [&](size_t number) { return testbed.save_from(buffer(number)); });
  });
  gets.run(stock.size(), kGetsPerSecond, [&](size_t number) {
    return testbed.restore_into(stock.subspan(number, 1), buffer(saves + number));
  });
}

}  // namespace

uint64_t full_rate_stock_bytes(uint32_t samples) {
  return samples * kGetsPerSample * (kFullRateSizes[0] + kFullRateSizes[1]);
}

Result<> measure_full_rate(Testbed& testbed, uint32_t samples, Report& report) {
  // All comes before the first save: new copies go to the host that has the oldest values.
  std::vector<std::vector<StockedBlock>> stocks;
  for (const uint64_t size : kFullRateSizes) {
    auto stock = testbed.stock(samples * kGetsPerSample, size);
    if (!stock) {
      return stock.error();
    }
    stocks.push_back(*std::move(stock));
  }
  for (const Blocks stock : stocks) {
    OpenLoop gets;
    OpenLoop puts;
    run_at_full_rate(testbed, stock, gets, puts);
    Report row;
    row.set("block", size_text(stock[0].size));
    row.set("get_p50_us", gets.waits().percentile_us(0.5));
    row.set("get_p99_us", gets.waits().percentile_us(0.99));
    row.set("save_p50_us", puts.waits().percentile_us(0.5));
    row.set("save_p99_us", puts.waits().percentile_us(0.99));
    row.set("failed", gets.failures() + puts.failures());
    report.add_row("full_rate", row);
  }
  return {};
}

}  // namespace poolkv::bench
