#include "bench/remote/repair_storm.h"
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
constexpr size_t kStockForOneStorm = 768;
constexpr int kMostStorms = 40;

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

struct Figures {
  Histogram waits;
  uint64_t bulk_bytes = 0;
  uint64_t bulk_failures = 0;
  Duration length{};
};

Result<> time_small_gets(Testbed& testbed, Blocks small, const std::function<bool()>& goes_on,
                         Figures& figures) {
  const Time start = Clock::now();
  for (size_t index = 0; index < small.size() && goes_on(); ++index) {
    std::this_thread::sleep_for(2ms);
    const Result<Duration> wait = testbed.restore_unseen(small.subspan(index, 1));
    if (!wait) {
      return wait.error();
    }
    figures.waits.record(*wait);
  }
  figures.length += Clock::now() - start;
  return {};
}

Result<> time_behind_crowd(Testbed& testbed, Blocks small, const Crowd& crowd, Figures& figures) {
  std::this_thread::sleep_for(500ms);  // For the crowd to get going.
  const uint64_t bytes_before = crowd.bytes_moved();
  Result<> timed = time_small_gets(
      testbed, small, [] { return true; }, figures);
  figures.bulk_bytes = crowd.bytes_moved() - bytes_before;
  figures.bulk_failures = crowd.failures();
  return timed;
}

// A repair is soon over, so it takes many.
Result<> time_behind_repair(Testbed& testbed, uint32_t samples, Figures& figures) {
  RepairStorm storm(testbed);
  for (int storms = 0; storms < kMostStorms && figures.waits.count() < samples; ++storms) {
    auto small = testbed.stock(kStockForOneStorm, kSmallBytes);
    if (!small) {
      return small.error();
    }
    // The victim's own might be repaired to the reader's host.
    const auto exposed = std::ranges::partition(*small, [&](const StockedBlock& block) {
      return std::ranges::count(block.owners, storm.victim()) == 0;
    });
    testbed.remove(exposed);
    small->erase(exposed.begin(), exposed.end());
    Result<> timed = storm.begin();
    timed = timed ? time_small_gets(
                        testbed, *small, [&] { return storm.goes_on(); }, figures)
                  : timed;
    if (!timed) {
      return timed;
    }
    figures.bulk_bytes += storm.end();
    testbed.remove(*small);
  }
  return {};
}

void add_row(const std::string& behind, const Figures& figures, double quiet_p99, Report& report) {
  Report row;
  row.set("behind", behind);
  row.set("their_gb_per_second", ratio(figures.bulk_bytes, figures.length.count()));
  row.set("their_failures", figures.bulk_failures);
  row.set("gets", figures.waits.count());
  row.set("p50_us", figures.waits.percentile_us(0.5));
  row.set("p99_us", figures.waits.percentile_us(0.99));
  row.set("times_quiet_p99", ratio(figures.waits.percentile_us(0.99), quiet_p99));
  report.add_row("small_get", row);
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
    const auto figures = std::make_unique<Figures>();
    if (Result<> timed =
            time_behind_crowd(testbed, *small, {testbed, *chains, restorers, savers}, *figures);
        !timed) {
      return timed;
    }
    testbed.remove(*small);
    quiet_p99 = quiet_p99 == 0 ? figures->waits.percentile_us(0.99) : quiet_p99;
    add_row(name, *figures, quiet_p99, report);
  }
  testbed.remove(*chains);
  const auto figures = std::make_unique<Figures>();
  Result<> timed = time_behind_repair(testbed, samples / 2, *figures);
  add_row("repair", *figures, quiet_p99, report);
  return timed;
}

}  // namespace poolkv::bench
