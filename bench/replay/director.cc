#include "bench/replay/director.h"

#include <fmt/core.h>

#include <csignal>

#include "bench/common/progress.h"
#include "bench/common/report.h"
#include "bench/replay/crew.h"

namespace poolkv::bench {
namespace {

constexpr Duration kTick = 100ms;
constexpr Duration kFillPeriod = 500ms;
constexpr Duration kLongestCrewStart = 120s;
constexpr Duration kLongestOverrun = 60s;  // Far beyond every timeout: something hangs.

struct FillSum {
  Fill sum;
  uint32_t samples;
  Traffic last;

  void add(const Fill& fill) {
    sum.all += fill.all;
    sum.saved += fill.saved;
    sum.disks += fill.disks;
    for (const auto count : {&Traffic::disk_hit_bytes, &Traffic::disk_written_bytes,
                             &Traffic::reads, &Traffic::reads_by_masters}) {
      // A count falls when a host restarts.
      if (samples > 0 && fill.traffic.*count > last.*count) {
        sum.traffic.*count += fill.traffic.*count - last.*count;
      }
    }
    last = fill.traffic;
    ++samples;
  }

  Fill mean() const {
    return {ratio(sum.all, samples), ratio(sum.saved, samples), ratio(sum.disks, samples),
            sum.traffic};
  }
};

class Director {
 public:
  Director(const Trace& trace, Store& store, Layout layout, uint32_t threads)
      : trace_(trace),
        store_(store),
        layout_(layout),
        stage_(trace, size_t{layout.hosts} * layout.workers),
        crew_(store, stage_, layout, threads),
        recording_{stage_.outcomes} {}

  Result<Recording> run(const std::string& title, std::optional<Time> start) {
    if (const Result<> ready = wait_for(Stage::Phase::kReady, kLongestCrewStart); !ready) {
      return ready.error();
    }
    stage_.start() = recording_.start = start.value_or(Clock::now() + 2 * kTick);
    // In a process of its own, since asking for a status can take long while a node is down.
    Child sampler = Child::fork([this] { return sample_fill(); });
    if (const Result<> played = follow_trace(title); !played) {
      return played.error();
    }
    crew_.resume_all();
    if (const Result<> done = wait_for(Stage::Phase::kDone, kLongestOverrun); !done) {
      return done.error();
    }
    sampler.signal(SIGKILL);
    finish_recording();
    return std::move(recording_);
  }

 private:
  Duration trace_time() const { return Clock::now() - stage_.start().load(); }

  Result<> wait_for(Stage::Phase phase, Duration patience) {
    for (const Time deadline = Clock::now() + patience; Clock::now() < deadline;) {
      const Result<bool> reached = crew_.has_reached(phase);
      if (!reached) {
        return reached.error();
      }
      if (*reached) {
        return {};
      }
      sleep_until(Clock::now() + 10ms);
    }
    return Error{ErrorCode::kSystem,
                 fmt::format("a worker has hung for {} seconds", in_seconds(patience))};
  }

  Result<> follow_trace(const std::string& title) {
    Progress progress(title);
    auto fault = trace_.faults.begin();
    for (bool is_last_round = false; !is_last_round;) {
      const Duration now = trace_time();
      is_last_round = now >= trace_.length();
      if (!meter_ && now >= trace_.warm_up()) {
        start_meter();
      }
      for (; fault != trace_.faults.end() && fault->due <= now; ++fault) {
        inflict(*fault);
      }
      store_.sustain_faults();
      if (const Result<bool> alive = crew_.has_reached(Stage::Phase::kConnecting); !alive) {
        return alive.error();
      }
      progress.show(ratio(now.count(), trace_.length().count()), note(now));
      sleep_until(stage_.start().load() +
                  std::min({now + kTick, meter_ ? trace_.length() : trace_.warm_up(),
                            fault == trace_.faults.end() ? trace_.length() : fault->due}));
    }
    return {};
  }

  std::string note(Duration now) {
    // Requests a second old have nearly all ended.
    for (; counted_ < trace_.requests.size() && trace_.requests[counted_].due < now - 1s;
         ++counted_) {
      const Outcome& outcome = stage_.outcomes[counted_];
      verified_bytes_ += outcome.state == Outcome::State::kNotRun ? 0 : outcome.verified_bytes;
    }
    return fmt::format("{}, {:.1f} GB verified", meter_ ? "timing" : "warming up",
                       static_cast<double>(verified_bytes_) / 1e9);
  }

  void inflict(Fault fault) {
    if (meter_) {
      meter_->read();  // A victim's CPU time goes with it.
    }
    InflictedFault& record = recording_.faults.emplace_back();
    fault.due = trace_time();  // Beforehand, so that none of its effects counts as calm.
    if (fault.role == Role::kWorker) {
      const size_t worker = crew_.inflict(fault);
      record.host = worker / layout_.workers;
      record.node = fmt::format("{}/{}", *record.host, worker % layout_.workers);
    } else if (const Result<Victim> victim = store_.inflict(fault)) {
      record.host = victim->host;
      record.node = victim->name;
    } else {
      record.error = victim.error().message;
    }
    record.fault = fault;
    note_processes();
  }

  void note_processes() {
    for (const StoreProcess& process : store_.processes()) {
      kinds_[process.pid] = process.kind;
    }
    for (const pid_t pid : crew_.pids()) {
      kinds_[pid] = "workers";
    }
    if (meter_) {
      for (const auto& [pid, kind] : kinds_) {
        meter_->watch(pid);
      }
    }
  }

  void start_meter() {
    note_processes();
    std::vector<pid_t> pids;
    for (const auto& [pid, kind] : kinds_) {
      pids.push_back(pid);
    }
    meter_.emplace(pids);
    stage_.cold_buffers[0] = 0;
  }

  Result<> sample_fill() const {
    for (Duration next = trace_.warm_up(); next < trace_.length(); next += kFillPeriod) {
      sleep_until(stage_.start().load() + next);
      add_fill_sample();
    }
    return {};
  }

  void add_fill_sample() const {
    if (const std::optional<Fill> fill = store_.fill()) {
      fill_[0].add(*fill);
    }
  }

  void finish_recording() {
    recording_.timed = trace_time() - trace_.warm_up();
    recording_.cpu = meter_->read();
    recording_.cold_buffers = stage_.cold_buffers[0];
    for (const auto& [pid, kind] : kinds_) {
      recording_.cpu_seconds_by_kind[kind] += meter_->seconds_of(pid);
    }
    add_fill_sample();  // So that even the shortest trace has one.
    recording_.mean_fill = fill_[0].mean();
  }

  const Trace& trace_;
  Store& store_;
  Layout layout_;
  Stage stage_;
  Crew crew_;
  Recording recording_;
  SharedArray<FillSum> fill_{1};
  std::optional<CpuMeter> meter_;  // From the end of the warm-up.
  std::map<pid_t, std::string> kinds_;
  size_t counted_ = 0;
  uint64_t verified_bytes_ = 0;
};

}  // namespace

Result<Recording> direct(const Trace& trace, Store& store, Layout layout, uint32_t threads,
                         const std::string& title, std::optional<Time> start) {
  return Director(trace, store, layout, threads).run(title, start);
}

}  // namespace poolkv::bench
