#include "bench/remote/scenarios.h"

namespace poolkv::bench {
namespace {

constexpr uint64_t kSmallBytes = 256 * kKiB;
constexpr uint64_t kLargeBlockBytes = 4 * kMiB;
constexpr size_t kBlocksInChain = 8;
constexpr size_t kRestorers = 2;
constexpr size_t kSavers = 2;
// Twice the reader's pool, so that it keeps forgetting them.
constexpr size_t kLargeChains = 32;

// Large restores into the reader's host and saves from its sources, each as fast as it can go.
class Crowd {
 public:
  Crowd(Testbed& testbed, Blocks chains, size_t restorers, size_t savers) : testbed_(testbed) {
    for (size_t index = 0; index < restorers; ++index) {
      threads_.emplace_back([=, this](const std::stop_token& stop) { restore(stop, chains); });
    }
    for (size_t host = 1; host <= savers; ++host) {
      threads_.emplace_back([=, this](const std::stop_token& stop) { save(stop, host); });
    }
  }

  uint64_t bytes_moved() const { return bytes_moved_; }
  uint64_t failures() const { return failures_; }

 private:
  void restore(const std::stop_token& stop, Blocks chains) {
    auto reader = Client::connect(testbed_.cluster().owners[Testbed::kReaderHost].socket);
    while (reader && !stop.stop_requested()) {
      const size_t first = next_chain_++ % kLargeChains * kBlocksInChain;
      const auto restored = testbed_.restore(*reader, chains.subspan(first, kBlocksInChain));
      bytes_moved_ += restored ? restored->remote_bytes : 0;
      failures_ += !restored;
    }
  }

  void save(const std::stop_token& stop, size_t host) {
    while (!stop.stop_requested()) {
      const auto saved = testbed_.save(host, kBlocksInChain, kLargeBlockBytes, {});
      failures_ += !saved;
      if (saved) {
        bytes_moved_ += kBlocksInChain * kLargeBlockBytes;
        testbed_.remove(*saved);
      }
    }
  }

  Testbed& testbed_;
  std::atomic<size_t> next_chain_ = 0;
  std::atomic<uint64_t> bytes_moved_ = 0;
  std::atomic<uint64_t> failures_ = 0;
  std::vector<std::jthread> threads_;
};

Result<Report> time_small_gets(Testbed& testbed, Blocks small, const Crowd& crowd) {
  std::this_thread::sleep_for(500ms);  // For the crowd to get going.
  const Time start = Clock::now();
  const uint64_t bytes_before = crowd.bytes_moved();
  const auto waits = std::make_unique<Histogram>();
  for (const Block& block : small) {
    std::this_thread::sleep_for(2ms);
    const Result<Duration> wait = testbed.restore_unseen({&block, 1});
    if (!wait) {
      return wait.error();
    }
    waits->record(*wait);
  }
  Report figures;
  figures.set("gb_per_second",
              ratio(crowd.bytes_moved() - bytes_before, (Clock::now() - start).count()));
  figures.set("waits", *waits);
  figures.set("failures", crowd.failures());
  return figures;
}

}  // namespace

Result<> measure_small_behind_large(Testbed& testbed, uint32_t samples, Report& report) {
  const auto chains = testbed.stock(kLargeChains * kBlocksInChain, kLargeBlockBytes);
  if (!chains) {
    return chains.error();
  }
  double quiet_p99 = 0;
  for (const auto& [name, restorers, savers] :
       {std::tuple("nothing", size_t{0}, size_t{0}), std::tuple("restores", kRestorers, size_t{0}),
        std::tuple("saves", size_t{0}, kSavers), std::tuple("both", kRestorers, kSavers)}) {
    const auto small = testbed.stock(samples, kSmallBytes);
    if (!small) {
      return small.error();
    }
    const auto figures = time_small_gets(testbed, *small, {testbed, *chains, restorers, savers});
    if (!figures) {
      return figures.error();
    }
    testbed.remove(*small);
    const double p99 = figures->number("waits.p99");
    quiet_p99 = quiet_p99 == 0 ? p99 : quiet_p99;
    Report row;
    row.set("behind", std::string(name));
    row.set("their_gb_per_second", figures->number("gb_per_second"));
    row.set("their_failures", static_cast<uint64_t>(figures->number("failures")));
    row.set("p50_us", figures->number("waits.p50"));
    row.set("p99_us", p99);
    row.set("times_quiet_p99", ratio(p99, quiet_p99));
    report.add_row("small_get", row);
  }
  testbed.remove(*chains);
  return {};
}

}  // namespace poolkv::bench
