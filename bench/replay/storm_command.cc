#include <algorithm>

#include "bench/common/command.h"
#include "bench/common/scratch.h"
#include "bench/replay/director.h"
#include "bench/replay/stores/stores.h"
#include "bench/workload/ideal_lru.h"
#include "bench/workload/storm.h"

namespace poolkv::bench {
namespace {

struct TimedPut {
  Duration due;
  Duration ended;
};

// The longest time in which some of the puts waited and none ended, of those times that end
// from `begin` to `end`.
Duration longest_stall(std::vector<TimedPut> puts, Duration begin, Duration end) {
  std::ranges::sort(puts, std::greater{}, &TimedPut::ended);
  Duration longest{};
  Duration first_due = Duration::max();
  for (size_t index = 0; index < puts.size(); ++index) {
    first_due = std::min(first_due, puts[index].due);
    const Duration last_ending = index + 1 < puts.size() ? puts[index + 1].ended : Duration{};
    if (puts[index].ended >= begin && puts[index].ended <= end) {
      longest = std::max(longest, puts[index].ended - std::max(first_due, last_ending));
    }
  }
  return longest;
}

// Of the puts that were due in some stretch of time.
struct PutFigures {
  PutFigures(const Trace& trace, const Recording& recording, Duration begin, Duration end) {
    std::map<uint32_t, std::vector<TimedPut>> by_host;
    for (size_t index = 0; index < trace.requests.size(); ++index) {
      const Request& request = trace.requests[index];
      const Outcome& outcome = recording.outcomes[index];
      wrong_answers += outcome.corrupt + outcome.stale;
      if (request.op != Op::kPut) {
        continue;
      }
      by_host[request.host].push_back({request.due, request.due + outcome.ended});
      if (request.due >= begin && request.due <= end) {
        waits.record(outcome.ended);
        unsaved += outcome.written_bytes == 0 ? 1 : 0;
        saved_bytes += outcome.written_bytes;
      }
    }
    const Duration last = end < trace.length() ? end : Duration::max();
    for (const auto& [host, puts] : by_host) {
      stall = std::max(stall, longest_stall(puts, begin, last));
    }
  }

  Histogram waits;
  uint64_t unsaved = 0;
  uint64_t saved_bytes = 0;
  uint64_t wrong_answers = 0;  // In the whole trace.
  Duration stall{};
};

void add_phases(const Storm& storm, const Recording& recording, Report& report) {
  std::map<std::string, Histogram> waits;
  for (const StormPhase& phase : storm.phases) {
    const PutFigures puts(storm.trace, recording, phase.begin, phase.end);
    waits[phase.name] = puts.waits;
    Report row;
    row.set("phase", phase.name);
    row.set("puts", puts.waits.count());
    row.set("refused", puts.unsaved);
    row.set("p50_us", puts.waits.percentile_us(0.5));
    row.set("p99_us", puts.waits.percentile_us(0.99));
    row.set("p999_us", puts.waits.percentile_us(0.999));
    row.set("longest_stall_ms", 1000 * in_seconds(puts.stall));
    report.add_row("phases", row);
  }
  for (const auto& [name, fraction] : {std::pair{"p99", 0.99}, {"p999", 0.999}}) {
    report.set(
        name + std::string("_full_against_empty"),
        ratio(waits["full"].percentile_us(fraction), waits["empty"].percentile_us(fraction)));
  }
}

class StormCommand final : public Command {
 public:
  void declare(Flags& flags) override {
    flags.add("--owners", &options_.hosts, "In the benchmark's own cluster");
    flags.add_size("--pool", &options_.pool_bytes, "Of each of those owners");
    flags.add("--replicas", &options_.replicas, "Copies of each value");
    flags.add("--workers", &workers_, "Processes on each host");
    flags.add("--threads", &threads_, "Puts that one worker can have under way");
    flags.add("--share", &share_, "The rate of puts, as a share of the most that empty pools take");
    flags.add("--rate", &gb_per_second_, "The rate in GB/s instead, to compare two versions");
    flags.add("--seed", &seed_, "Of the traffic. Keys and bytes are new in every run");
  }

  Result<Report> run() override {
    if (share_ <= 0 || workers_ == 0 || threads_ == 0 || options_.replicas == 0) {
      return Error{ErrorCode::kInvalidArgument,
                   "--share, --workers, --threads and --replicas must be above 0"};
    }
    const Layout layout{options_.hosts, workers_};
    const uint64_t capacity =
        usable_capacity(options_.pool_bytes * layout.hosts, options_.replicas);
    const Trace sprint = generate_sprint(layout, capacity, seed_);
    const Result<Recording> sprinted = play(sprint, "the highest rate");
    if (!sprinted) {
      return sprinted.error();
    }
    const PutFigures fastest(sprint, *sprinted, 0s, 0s);
    const double highest_rate = ratio(fastest.saved_bytes, fastest.waits.max_us() / 1e6);
    if (highest_rate == 0) {
      return Error{ErrorCode::kInvalidArgument, "empty pools took no put; give a larger --pool"};
    }

    const double rate = gb_per_second_ > 0 ? gb_per_second_ * 1e9 : share_ * highest_rate;
    const Storm storm = generate_storm(layout, capacity, rate, seed_);
    const Result<Recording> recording = play(storm.trace, "the storm");
    if (!recording) {
      return recording.error();
    }
    const PutFigures puts(storm.trace, *recording, storm.trace.warm_up(), storm.trace.length());
    Report report;
    report.set("highest_gb_per_second", highest_rate / 1e9);
    report.set("put_gb_per_second", rate / 1e9);
    add_phases(storm, *recording, report);
    report.set("longest_stall_ms", 1000 * in_seconds(puts.stall));
    report.set("refused_put_share", ratio(puts.unsaved, puts.waits.count()));
    report.set("pool_fill", recording->mean_fill.all);
    report.set("saved_fill", recording->mean_fill.saved);
    report.set("wrong_answers", puts.wrong_answers);
    return report;
  }

 private:
  // On a cluster of its own.
  Result<Recording> play(const Trace& trace, const std::string& title) {
    Scratch scratch;
    options_.scratch = scratch.path;
    const Result<std::unique_ptr<Store>> store = start_poolkv(options_);
    if (!store) {
      return store.error();
    }
    Result<Recording> recording =
        direct(trace, **store, {options_.hosts, workers_}, threads_, title);
    scratch.keep = !recording;
    return recording;
  }

  StoreOptions options_{.hosts = 8, .pool_bytes = 2 * kGiB};
  uint32_t workers_ = 2;
  uint32_t threads_ = 8;
  double share_ = 0.2;
  double gb_per_second_ = 0;
  uint64_t seed_ = 1;
};

const Registration<StormCommand> kStorm(
    "storm", "Puts on full pools against empty ones, through changes of size and a burst");

}  // namespace
}  // namespace poolkv::bench
