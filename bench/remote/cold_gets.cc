// Cold gets on a cluster that has other work.
#include "bench/remote/scenarios.h"

namespace poolkv::bench {
namespace {

constexpr size_t kLeastOwners = 4;  // The reader must be able to hold none of three copies.
constexpr size_t kBlocksInStock = 100;
constexpr Duration kGap = 3ms;  // So that these gets add little to the load.

Result<> take_samples(Testbed& testbed, uint64_t block_bytes, uint32_t samples, Histogram& waits) {
  while (waits.count() < samples) {
    const auto stock = testbed.stock(kBlocksInStock, block_bytes);
    if (!stock) {
      return stock.error();
    }
    for (const StockedBlock& block : *stock) {
      std::this_thread::sleep_for(kGap);
      const Result<Duration> wait = testbed.restore_unseen({&block, 1});
      if (!wait) {
        return wait.error();
      }
      waits.record(*wait);
    }
    testbed.remove(*stock);
  }
  return {};
}

}  // namespace

Result<> measure_cold_gets(Testbed& testbed, uint32_t samples, Report& report) {
  if (testbed.cluster().owners.size() < kLeastOwners) {
    return Error{ErrorCode::kInvalidArgument, "cold gets need a cluster of at least 4 owners"};
  }
  for (const uint64_t block_bytes : {256 * kKiB, kMiB}) {
    const auto waits = std::make_unique<Histogram>();
    if (Result<> taken = take_samples(testbed, block_bytes, samples, *waits); !taken) {
      return taken;
    }
    Report row;
    row.set("block", size_text(block_bytes));
    row.set("p50_us", waits->percentile_us(0.5));
    row.set("p99_us", waits->percentile_us(0.99));
    report.add_row("cold_get", row);
  }
  return {};
}

}  // namespace poolkv::bench
