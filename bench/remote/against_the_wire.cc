#include <algorithm>
#include <list>

#include "bench/common/cpu.h"
#include "bench/remote/scenarios.h"
#include "client/read/stopwatch.h"

namespace poolkv::bench {
namespace {

constexpr uint64_t kLeastStreamBytes = 128 * kKiB;
constexpr uint64_t kMostStreamBytes = 8 * kMiB;
// Connections, stripes and windows open during these.
constexpr uint32_t kUntimedSamples = 20;

struct Case {
  uint64_t block_bytes = 0;
  size_t blocks = 1;
  uint32_t samples = 0;

  uint64_t bytes() const { return block_bytes * blocks; }
};

// Reads the blocks, and returns the wait.
using Read = std::function<Result<Duration>(Blocks)>;

struct BareWay {
  unsigned streams = 0;
  Sending sending{};
  Histogram waits;
};

struct Timings {
  Histogram poolkv;
  std::array<Histogram, protocol::kReadPhases.size()> phases;
  Histogram round_trip;
  std::list<BareWay> bare;
  double owner_seconds = 0;

  const BareWay& best(Sending sending, double fraction) const {
    return *std::ranges::min_element(bare, {}, [&](const BareWay& way) {
      return std::pair(way.sending != sending, way.waits.percentile_us(fraction));
    });
  }

  double best_us(Sending sending, double fraction) const {
    return best(sending, fraction).waits.percentile_us(fraction);
  }
};

std::list<BareWay> ways_to_copy(uint64_t bytes) {
  std::list<BareWay> ways;
  for (unsigned streams = 1; streams <= BareTcp::kMaxStreams; streams *= 2) {
    if (bytes / streams >= kLeastStreamBytes && bytes / streams <= kMostStreamBytes) {
      ways.push_back({streams, Sending::kCopy});
      ways.push_back({streams, Sending::kSendfile});
      ways.push_back({streams, Sending::kSealed});
    }
  }
  return ways;
}

Result<> take_sample(Testbed& testbed, BareTcp& bare, const Read& read, Blocks blocks,
                     Timings& timings) {
  std::vector<pid_t> owners;
  for (const local::Node& node : testbed.cluster().owners) {
    owners.push_back(node.pid);
  }
  CpuMeter meter(owners);
  std::this_thread::sleep_for(kPause);
  const Result<Duration> wait = read(blocks);
  if (!wait) {
    return wait.error();
  }
  timings.poolkv.record(*wait);
  const protocol::ReadTimes times = client::take_read_times();
  for (size_t phase = 0; phase < timings.phases.size(); ++phase) {
    timings.phases[phase].record(times.*protocol::kReadPhases[phase].time);
  }
  std::this_thread::sleep_for(kPause);
  timings.owner_seconds += meter.read().process_seconds;

  timings.round_trip.record(bare.round_trip());
  for (BareWay& way : timings.bare) {
    std::this_thread::sleep_for(kPause);
    way.waits.record(bare.copy(blocks.size() * blocks[0].size, way.streams, way.sending));
  }
  return {};
}

Result<> take_samples(Testbed& testbed, BareTcp& bare, const Read& read, const Case& what,
                      Timings& timings) {
  timings.bare = ways_to_copy(what.bytes());
  while (timings.poolkv.count() < what.samples) {
    const size_t samples =
        std::min(what.samples - timings.poolkv.count(), kStockBytes / what.bytes());
    const auto stock = testbed.stock(samples * what.blocks, what.block_bytes);
    if (!stock) {
      return stock.error();
    }
    for (Blocks left = *stock; !left.empty(); left = left.subspan(what.blocks)) {
      if (Result<> taken = take_sample(testbed, bare, read, left.first(what.blocks), timings);
          !taken) {
        return taken;
      }
    }
    testbed.remove(*stock);
  }
  return {};
}

void add_phases(const Case& what, const Timings& timings, Report& report) {
  Report row;
  row.set("read", std::to_string(what.blocks) + " of " + size_text(what.block_bytes));
  for (size_t phase = 0; phase < timings.phases.size(); ++phase) {
    row.set(std::string(protocol::kReadPhases[phase].name) + "_us",
            timings.phases[phase].percentile_us(0.5));
  }
  report.add_row("phases_at_p50", row);
}

void add_rows(const Case& what, const Timings& timings, Report& report) {
  for (const auto& [name, fraction] : {std::pair("p50", 0.5), std::pair("p99", 0.99)}) {
    const double wait = timings.poolkv.percentile_us(fraction);
    const double sealed = timings.best_us(Sending::kSealed, fraction);
    const double round_trip = timings.round_trip.percentile_us(fraction);
    Report row;
    row.set("block", size_text(what.block_bytes));
    row.set("at", std::string(name));
    row.set("poolkv_us", wait);
    row.set("bare_sealed_us", sealed);
    row.set("streams", timings.best(Sending::kSealed, fraction).streams);
    row.set("bare_plain_us", timings.best_us(Sending::kCopy, fraction));
    row.set("bare_sendfile_us", timings.best_us(Sending::kSendfile, fraction));
    if (what.blocks == 1) {
      row.set("round_trip_us", round_trip);
      row.set("goal_us", 1.25 * sealed + 3 * round_trip);
    } else {
      row.set("gb_per_second", ratio(what.bytes(), wait * 1e3));
      row.set("share_of_bare_rate", ratio(sealed, wait));
    }
    row.set("owners_cpu_us", ratio(timings.owner_seconds * 1e6, what.samples));
    report.add_row(what.blocks == 1 ? "get" : "restore_of_32", row);
  }
}

Result<> measure_each_size(Testbed& testbed, BareTcp& bare, const Read& read, uint32_t samples,
                           Report& report) {
  const uint32_t fewer = std::max(samples / 4, 1U);
  for (const Case& what : {Case{256 * kKiB, 1, samples}, Case{kMiB, 1, samples},
                           Case{8 * kMiB, 1, fewer}, Case{kMiB, 32, fewer}}) {
    const auto untimed = std::make_unique<Timings>();
    const auto timings = std::make_unique<Timings>();
    const Case warm_up{what.block_bytes, what.blocks, std::min(kUntimedSamples, samples)};
    Result<> taken = take_samples(testbed, bare, read, warm_up, *untimed);
    taken = taken ? take_samples(testbed, bare, read, what, *timings) : taken;
    if (!taken) {
      return taken;
    }
    add_rows(what, *timings, report);
    add_phases(what, *timings, report);
  }
  return {};
}

}  // namespace

Result<> measure_against_the_wire(Testbed& testbed, BareTcp& bare, uint32_t samples,
                                  Report& report) {
  const auto view = [&](Blocks blocks) { return testbed.restore_unseen(blocks); };
  return measure_each_size(testbed, bare, view, samples, report);
}

Result<> measure_copies_against_the_wire(Testbed& testbed, BareTcp& bare, uint32_t samples,
                                         Report& report) {
  ColdBuffers buffers(kStockBytes);
  for (const bool matches_first : {false, true}) {
    const auto copy = [&](Blocks blocks) -> Result<Duration> {
      if (matches_first) {
        if (const Result<> matched = testbed.match(blocks); !matched) {
          return matched.error();
        }
        std::this_thread::sleep_for(kPause);
      }
      return testbed.restore_into(blocks, buffers.take(blocks.size() * blocks[0].size));
    };
    Report part;
    if (Result<> done = measure_each_size(testbed, bare, copy, samples, part); !done) {
      return done;
    }
    report.set(matches_first ? "copies_after_match" : "copies", part);
  }
  return {};
}

}  // namespace poolkv::bench
