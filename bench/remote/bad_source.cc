#include <algorithm>
#include <csignal>

#include "bench/remote/scenarios.h"
#include "protocol/timing.h"

namespace poolkv::bench {
namespace {

constexpr size_t kVictimHost = 1;

enum class Ailment { kNone, kSlow, kStopped, kKilled };

void afflict(const std::stop_token& stop, pid_t victim, Ailment ailment) {
  while (!stop.stop_requested() && ailment != Ailment::kNone) {
    kill(victim, ailment == Ailment::kKilled ? SIGKILL : SIGSTOP);
    std::this_thread::sleep_for(99ms);
    if (ailment == Ailment::kSlow) {
      kill(victim, SIGCONT);
      std::this_thread::sleep_for(1ms);
    }
  }
  kill(victim, SIGCONT);
}

Result<> time_gets(Testbed& testbed, Blocks blocks, Ailment ailment, Histogram& waits) {
  const local::Node& victim = testbed.cluster().owners[kVictimHost];
  const std::jthread affliction(afflict, victim.pid, ailment);
  for (const StockedBlock& block : blocks) {
    if (std::ranges::count(block.owners, victim.name) == 0) {
      continue;
    }
    std::this_thread::sleep_for(2ms);
    const Result<Duration> wait = testbed.restore_unseen({&block, 1});
    if (!wait) {
      return wait.error();
    }
    waits.record(*wait);
  }
  return {};
}

}  // namespace

Result<> measure_bad_source(Testbed& testbed, uint32_t samples, Report& report) {
  for (const auto& [name, ailment] :
       {std::pair("well", Ailment::kNone), std::pair("runs 1 ms in 100", Ailment::kSlow),
        std::pair("stopped", Ailment::kStopped), std::pair("killed", Ailment::kKilled)}) {
    const auto blocks = testbed.stock(samples, 256 * kKiB);
    if (!blocks) {
      return blocks.error();
    }
    const auto waits = std::make_unique<Histogram>();
    if (Result<> timed = time_gets(testbed, *blocks, ailment, *waits); !timed) {
      return timed;
    }
    Report row;
    row.set("source", std::string(name));
    row.set("gets", waits->count());
    row.set("p50_us", waits->percentile_us(0.5));
    row.set("p99_us", waits->percentile_us(0.99));
    row.set("max_us", waits->max_us());
    report.add_row("bad_source", row);
    if (ailment == Ailment::kSlow || ailment == Ailment::kStopped) {
      // Until the reader trusts the victim again, and so has to find out afresh.
      std::this_thread::sleep_for(2 * protocol::kSilentAfter);
      testbed.remove(*blocks);
    }
  }
  return {};
}

}  // namespace poolkv::bench
