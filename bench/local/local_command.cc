#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <thread>

#include "base/check.h"
#include "base/system.h"
#include "bench/common/command.h"
#include "bench/common/cpu.h"
#include "bench/common/process.h"
#include "bench/common/progress.h"
#include "bench/common/scratch_cluster.h"
#include "bench/local/hits.h"
#include "bench/local/touch.h"

namespace poolkv::bench {
namespace {

constexpr std::array kBlockSizes = {4 * kKiB, 256 * kKiB, kMiB, 8 * kMiB};
constexpr uint32_t kMostKeys = 1000;

// The least that a hit would cost if it had to ask a daemon.
Histogram measure_socket_round_trips() {
  std::array<int, 2> ends{};
  POOLKV_CHECK(socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()) == 0);
  const Fd near(ends[0]);
  const Fd far(ends[1]);
  char byte = 0;
  const Child echo = Child::fork([&] {
    while (read(far.get(), &byte, 1) == 1 && write(far.get(), &byte, 1) == 1) {
    }
    return Result<>();
  });
  Histogram round_trips;
  while (round_trips.count() < 2000) {
    std::this_thread::sleep_for(200us);  // Until the other process is asleep.
    const Time start = Clock::now();
    POOLKV_CHECK(write(near.get(), &byte, 1) == 1 && read(near.get(), &byte, 1) == 1);
    round_trips.record(Clock::now() - start);
  }
  return round_trips;
}

class LocalCommand final : public Command {
 public:
  void declare(Flags& flags) override {
    flags.add("--workers", &workers_, "Processes that read");
    flags.add("--seconds", &seconds_, "For each block size and pattern");
    flags.add("--rate", &rate_, "Gets a second in all; without it, as fast as memory allows");
    flags.add_size("--pool", &pool_bytes_, "Of each of the two owners");
    flags.add("--no-huge-pages", &no_huge_pages_, "As on a host that offers none");
  }

  Result<Report> run() override {
    Report report;
    report.set("workers", workers_);
    report.set("cores", usable_cores());
    report.set("socket_round_trip_us", measure_socket_round_trips());
    Report verified;
    Result<> done = measure_with_trust("yes", report);
    done = done ? measure_with_trust("no", verified) : done;
    if (!done) {
      return done.error();
    }
    report.set("round_trip_p50_over_worst_p99",
               ratio(report.number("socket_round_trip_us.p50"), report.number("worst_p99_us")));
    report.set("without_trust", verified);
    report.set("wrong_answers", wrong_answers_);
    return report;
  }

 private:
  Result<> measure_with_trust(const std::string& trust, Report& report) {
    local::LaunchOptions options{.owners = 2, .pools = {pool_bytes_}};
    options.owner_flags = {"--trust-memory", trust};
    if (no_huge_pages_) {
      options.owner_flags.emplace_back("--no-huge-pages");
    }
    const auto cluster = ScratchCluster::launch(options);
    if (!cluster) {
      return cluster.error();
    }
    socket_ = (*cluster)->nodes().owners[0].socket;

    const Result<Report> touch = measure_first_touch(socket_, 100);
    if (!touch) {
      return touch.error();
    }
    report.set("trust_memory", trust);
    report.set("first_touch_us_per_mib", *touch);
    const Result<> filled = fill_pools();
    return filled ? measure_every_case(report) : filled;
  }

  // So that every put from now on evicts.
  Result<> fill_pools() const {
    Result<Client> client = Client::connect(socket_);
    return client ? put_ballast(*client, pool_bytes_ / kMiB, kMiB) : client.error();
  }

  Result<> measure_every_case(Report& report) {
    std::vector<HitRun> runs;
    const auto length = std::chrono::duration_cast<Duration>(seconds_ * 1.0s);
    for (const uint64_t size : kBlockSizes) {
      const uint32_t many = std::clamp<uint64_t>(pool_bytes_ / 4 / size, 1, kMostKeys);
      runs.push_back({socket_, workers_, size, 1, length, rate_});
      runs.push_back({socket_, workers_, size, many, length, rate_});
    }
    Progress progress("local hits");
    double worst_p99 = 0;
    for (size_t i = 0; i < runs.size(); ++i) {
      progress.show(ratio(i, runs.size()), size_text(runs[i].block_bytes));
      const Result<HitFigures> figures = measure_hits(runs[i]);
      if (!figures) {
        return figures.error();
      }
      report.add_row("hits", row_of(runs[i], *figures));
      worst_p99 = std::max(worst_p99, figures->hits.percentile_us(0.99));
      wrong_answers_ += figures->wrong_answers;
    }
    report.set("worst_p99_us", worst_p99);
    return {};
  }

  static Report row_of(const HitRun& run, const HitFigures& figures) {
    Report row;
    row.set("block", size_text(run.block_bytes));
    row.set("keys", run.keys);
    row.set("hits", figures.hits.count());
    row.set("p50_us", figures.hits.percentile_us(0.5));
    row.set("p99_us", figures.hits.percentile_us(0.99));
    row.set("p999_us", figures.hits.percentile_us(0.999));
    row.set("asked_owner", figures.other_gets);
    row.set("puts", figures.puts);
    return row;
  }

  uint32_t workers_ = 24;
  double seconds_ = 2;
  double rate_ = 0;
  uint64_t pool_bytes_ = kGiB;
  // Gains nothing: the first read of a MiB took 48 µs instead of 8. Off, as it is for owners. Turn
  // it on to see a host that has no huge pages. See journal/pool-memory.md.
  bool no_huge_pages_ = false;
  std::string socket_;
  uint64_t wrong_answers_ = 0;
};

const Registration<LocalCommand> kLocal("local", "Time local hits while puts and evictions run");

}  // namespace
}  // namespace poolkv::bench
