// Replays a workload on a model of the fleet, in seconds and with no memory to speak of.

#include "bench/common/command.h"
#include "bench/space/model_fleet.h"
#include "bench/workload/drawn.h"
#include "bench/workload/flood.h"
#include "bench/workload/ideal_lru.h"
#include "bench/workload/trace_file.h"
#include "bench/workload/workloads.h"

namespace poolkv::bench {
namespace {

Report report_of(const FleetFigures& figures, double ideal) {
  const double hits = ratio(figures.hit_bytes, figures.asked_bytes);
  Report report;
  report.set("byte_hit_ratio", hits);
  report.set("ideal_lru_byte_hit_ratio", ideal);
  report.set("hits_against_lru", ratio(hits, ideal));
  report.set("local_hit_share", ratio(figures.local_bytes, figures.hit_bytes));
  report.set("pool_fill", ratio(figures.saved_shares + figures.cached_shares, figures.samples));
  report.set("saved_fill", ratio(figures.saved_shares, figures.samples));
  report.set("refused_put_share", ratio(figures.refused_puts, figures.puts));
  report.set("sent_per_byte_put", ratio(figures.sent_bytes, figures.put_bytes));
  report.set("moved_per_byte_put", ratio(figures.space.moved_bytes, figures.put_bytes));
  report.set("restore_us", figures.restores);
  report.set("put_us", figures.put_requests);
  report.set("fetch_wait_us", figures.space.fetch_waits);
  report.set("put_wait_us", figures.space.put_waits);
  return report;
}

class SpaceCommand : public Command {
 public:
  void declare(Flags& flags) override {
    flags.add_choice("--workload", &workload_, kWorkloadNames, "A built-in workload");
    flags.add("--trace", &trace_path_, "A trace to replay instead");
    flags.add_size("--block-size", &block_size_, "For a trace that gives no sizes");
    flags.add("--load", &load_, "Multiplies the rate of requests");
    flags.add("--seconds", &seconds_, "The length of a built-in workload");
    variation_.declare(flags);
    flags.add("--calm", &calm_, "Leaves out the floods");
    flags.add("--owners", &owners_, "How many owners there are");
    flags.add_size("--pool", &pool_, "The mean size of their pools");
    flags.add("--uneven", &uneven_, "Makes every other pool three times the size of the rest");
    flags.add("--writers", &writers_, "Lets only this many owners write; 0 for all");
    flags.add("--joiners", &joiners_, "Owners without workers that join after the warm-up");
    flags.add("--replicas", &replicas_, "Copies of each value");
    flags.add("--seed", &seed_, "For the workload and for placement");
    flags.add("--seeds", &seeds_, "Runs this many seeds, and lists them with the worst first");
  }

  Result<Report> run() override {
    if (replicas_ == 0 || owners_ < replicas_ || writers_ > owners_) {
      return Error{ErrorCode::kInvalidArgument, "--replicas and --writers must be 1 to --owners"};
    }
    return seeds_ > 1 ? run_seeds() : run_one();
  }

 private:
  Result<Report> run_seeds() {
    std::multimap<double, Report> rows;
    for (const uint64_t end = seed_ + seeds_; seed_ < end; ++seed_) {
      const Result<Report> run = run_one();
      if (!run) {
        return run.error();
      }
      Report row;
      row.set("seed", seed_);
      for (const char* figure : {"hits_against_lru", "byte_hit_ratio", "saved_fill"}) {
        row.set(figure, run->number(figure));
      }
      if (workload_ == "drawn") {
        row.set("shape", describe_drawn(seed_));
      }
      rows.emplace(run->number("hits_against_lru"), std::move(row));
    }
    Report report;
    for (const auto& [hits, row] : rows) {
      report.add_row("seeds", row);
    }
    return report;
  }

  Result<Report> run_one() const {
    const uint64_t capacity = usable_capacity(pool_ * (owners_ + joiners_), replicas_);
    auto trace = make_trace(capacity);
    if (!trace) {
      return trace.error();
    }
    variation_.apply(*trace, capacity, seed_);
    if (calm_) {
      trace = without_floods(std::move(*trace));
    }
    return replay(*trace, ideal_lru_byte_hit_ratio(*trace, capacity));
  }

  Result<Trace> make_trace(uint64_t capacity) const {
    const Layout layout{.hosts = owners_};
    if (trace_path_.empty()) {
      const Recipe recipe{layout, capacity, load_, std::chrono::seconds(seconds_), seed_};
      return generate(workload_, recipe);
    }
    auto trace = read_trace(trace_path_, {static_cast<uint32_t>(block_size_), layout, seed_});
    if (trace) {
      trace->fold_into(layout);
      trace->speed_up(load_);
    }
    return trace;
  }

  Report replay(const Trace& trace, double ideal) const {
    const auto fleet = std::make_unique<ModelFleet>(replicas_, trace.keys, seed_);
    for (uint32_t index = 0; index < owners_; ++index) {
      fleet->add_owner(uneven_ ? pool_ / 2 + pool_ * (index % 2) : pool_);
    }
    bool is_warm = false;
    for (const Request& request : trace.requests) {
      if (request.due >= trace.warm_up() && !std::exchange(is_warm, true)) {
        fleet->figures() = {};
        for (uint32_t count = 0; count < joiners_; ++count) {
          fleet->add_owner(pool_);
        }
      }
      fleet->start(request, writers_ == 0 ? request.host : request.host % writers_);
    }
    return report_of(fleet->figures(), ideal);
  }

  std::string workload_ = "chat";
  std::string trace_path_;
  double load_ = 10;
  uint32_t seconds_ = 0;
  uint64_t block_size_ = kMiB;
  Variation variation_;
  // Gives the hits to hold a flood's against; it is no gain in itself. Off, so that a workload runs
  // as it is defined. Turn it on for a second run, to see what floods cost. See
  // journal/eviction.md.
  bool calm_ = false;
  uint32_t owners_ = 8;
  uint64_t pool_ = 2 * kGiB;
  // Shows how placement fills pools of different sizes; it is no gain in itself. Off, since a
  // fleet's hosts are mostly alike. Turn it on after a change to placement. See
  // journal/placement.md.
  bool uneven_ = false;
  uint32_t writers_ = 0;
  uint32_t joiners_ = 0;
  uint32_t replicas_ = 2;
  uint64_t seed_ = 1;
  uint32_t seeds_ = 1;
};

const Registration<SpaceCommand> kSpace("space", "Model allocation, eviction and placement");

}  // namespace
}  // namespace poolkv::bench
