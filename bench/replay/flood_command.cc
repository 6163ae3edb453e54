// Floods into full pools, beside the same traffic without them, and the same floods with room.

#include "bench/common/command.h"
#include "bench/common/scratch.h"
#include "bench/replay/director.h"
#include "bench/replay/stores/stores.h"
#include "bench/workload/flood.h"
#include "bench/workload/ideal_lru.h"
#include "bench/workload/workloads.h"

namespace poolkv::bench {
namespace {

// Enough for a flood and the restores beside it.
constexpr double kRoomyPools = 2.75;

struct Figures {
  void add(const Trace& trace, const Recording& recording) {
    for (size_t index = 0; index < trace.requests.size(); ++index) {
      const Request& request = trace.requests[index];
      const Outcome& outcome = recording.outcomes[index];
      wrong_answers += outcome.corrupt + outcome.stale + outcome.lost + outcome.changed_while_held;
      if (request.due < trace.warm_up()) {
        continue;
      }
      if (request.op == Op::kPut) {
        floods.record(outcome.ended);
      } else {
        restores.record(outcome.read);
        asked_bytes += bytes_of(request.blocks);
        hit_bytes += outcome.hit_bytes;
      }
      puts += outcome.puts;
      unsaved_puts += outcome.refused_puts + outcome.unknown_puts;
    }
  }

  Histogram floods;
  Histogram restores;
  uint64_t asked_bytes = 0;
  uint64_t hit_bytes = 0;
  uint64_t puts = 0;
  uint64_t unsaved_puts = 0;
  uint64_t wrong_answers = 0;
};

Report compare(const Figures& flooded, const Figures& calm, const Figures& roomy) {
  const auto p99 = [](const Histogram& waits) { return waits.percentile_us(0.99); };
  const auto hits = [](const Figures& run) { return ratio(run.hit_bytes, run.asked_bytes); };
  Report report;
  report.set("put_us", flooded.floods);
  report.set("put_with_room_us", roomy.floods);
  report.set("restore_us", flooded.restores);
  report.set("restore_without_floods_us", calm.restores);
  report.set("byte_hit_ratio", hits(flooded));
  report.set("put_p99_against_room", ratio(p99(flooded.floods), p99(roomy.floods)));
  report.set("restore_p99_against_calm", ratio(p99(flooded.restores), p99(calm.restores)));
  report.set("hits_against_calm", ratio(hits(flooded), hits(calm)));
  report.set("refused_put_share", ratio(flooded.unsaved_puts, flooded.puts));
  report.set("wrong_answers", flooded.wrong_answers + calm.wrong_answers + roomy.wrong_answers);
  return report;
}

class FloodCommand final : public Command {
 public:
  void declare(Flags& flags) override {
    flags.add("--owners", &options_.hosts, "In the benchmark's own cluster");
    flags.add_size("--pool", &options_.pool_bytes, "Of each of those owners. The rates follow it");
    flags.add("--workers", &workers_, "Processes on each host");
    flags.add("--threads", &threads_, "Requests of one kind that a worker can have under way");
    flags.add("--seed", &seed_, "Of the traffic, and of the floods' block sizes");
    flags.add("--programs", &options_.programs, "A folder with other builds of the daemons");
    variation_.declare(flags);
  }

  Result<Report> run() override {
    if (workers_ == 0 || threads_ == 0 || options_.hosts < options_.replicas) {
      return Error{ErrorCode::kInvalidArgument,
                   "--workers and --threads must be above 0, and --owners above 1"};
    }
    const uint64_t capacity =
        usable_capacity(options_.pool_bytes * options_.hosts, options_.replicas);
    Trace trace = generate_flood({.layout = layout(), .capacity = capacity, .seed = seed_});
    variation_.apply(trace, capacity, seed_);

    Figures flooded;
    Figures calm;
    Figures roomy;
    Result<> played = play(trace, 1, "floods", flooded);
    played = played ? play(without_floods(trace), 1, "no floods", calm) : played;
    std::string sizes;
    for (const Flood& flood : floods_of(seed_)) {
      played = played ? play(one_flood(trace, flood), kRoomyPools, "with room", roomy) : played;
      sizes += (sizes.empty() ? "" : ", ") + size_text(flood.block_size / kKiB * kKiB);
    }
    if (!played) {
      return played.error();
    }
    Report report = compare(flooded, calm, roomy);
    report.set("block_sizes", sizes);
    return report;
  }

 private:
  Layout layout() const { return {options_.hosts, workers_}; }

  // On a cluster of its own, whose pools are `scale` times as large.
  Result<> play(const Trace& trace, double scale, const std::string& title, Figures& figures) {
    Scratch scratch;
    StoreOptions options = options_;
    options.scratch = scratch.path;
    options.pool_bytes = static_cast<uint64_t>(scale * static_cast<double>(options.pool_bytes));
    const Result<std::unique_ptr<Store>> store = start_poolkv(options);
    if (!store) {
      return store.error();
    }
    const Result<Recording> recording = direct(trace, **store, layout(), threads_, title);
    if (!recording) {
      return recording.error();
    }
    figures.add(trace, *recording);
    scratch.keep = figures.wrong_answers > 0;
    return {};
  }

  StoreOptions options_{.hosts = 8, .pool_bytes = 2 * kGiB};
  Variation variation_;
  uint32_t workers_ = 24;
  uint32_t threads_ = 16;
  uint64_t seed_ = 1;
};

const Registration<FloodCommand> kFlood(
    "flood", "Floods that nobody reads into full pools, against pools with room and against calm");

}  // namespace
}  // namespace poolkv::bench
