#include "bench/replay/figures.h"

#include <algorithm>
#include <set>

#include "bench/workload/ideal_lru.h"
#include "protocol/timing.h"

namespace poolkv::bench {
namespace {

constexpr Duration kStartOfRepair = 2s;  // Of a silent owner's copies.
constexpr Duration kAftermath = 10s;
constexpr int kTimelineSteps = 40;
constexpr size_t kSlowestListed = 40;
constexpr uint64_t kPrefixClasses[] = {0, kMiB, 4 * kMiB, 16 * kMiB, 64 * kMiB, UINT64_MAX};

struct Played {
  const Request* request;
  const Outcome* outcome;
};

// Some of the requests that were run, in order of time.
class Sample {
 public:
  Sample(const Trace& trace, const SharedArray<Outcome>& outcomes) {
    for (size_t index = 0; index < outcomes.size(); ++index) {
      if (outcomes[index].state != Outcome::State::kNotRun) {
        played_.push_back({&trace.requests[index], &outcomes[index]});
      }
    }
  }

  size_t size() const { return played_.size(); }

  Sample where(const std::function<bool(const Request&, const Outcome&)>& wanted) const {
    Sample some;
    std::ranges::copy_if(played_, std::back_inserter(some.played_),
                         [&](Played one) { return wanted(*one.request, *one.outcome); });
    return some;
  }
  Sample of(Op op) const {
    return where([&](auto& request, auto&) { return request.op == op; });
  }
  Sample in(Outcome::State state) const {
    return where([&](auto&, auto& outcome) { return outcome.state == state; });
  }
  Sample due(Duration from, Duration until = Duration::max()) const {
    return where([&](auto& request, auto&) { return request.due >= from && request.due < until; });
  }

  // `field` is a member of Outcome, or a function of one.
  uint64_t sum(const auto& field) const {
    uint64_t total = 0;
    for (const Played one : played_) {
      total += std::invoke(field, *one.outcome);
    }
    return total;
  }
  Histogram waits(const auto& field) const {
    Histogram waits;
    for (const Played one : played_) {
      waits.record(std::invoke(field, *one.outcome));
    }
    return waits;
  }
  // Those that waited longest for their bytes, in order of time.
  std::vector<Played> slowest(size_t count) const {
    std::vector<Played> some(std::min(count, played_.size()));
    const auto wait = [](Played one) { return one.outcome->read; };
    std::ranges::partial_sort_copy(played_, some, std::greater(), wait, wait);
    std::ranges::sort(some, {}, &Played::request);
    return some;
  }
  uint64_t bytes_named() const {
    uint64_t total = 0;
    for (const Played one : played_) {
      for (const Block& block : one.request->blocks) {
        total += block.size;
      }
    }
    return total;
  }

 private:
  Sample() = default;

  std::vector<Played> played_;
};

// In a trace without restores, its gets and puts stand in for restores and saves.
Sample restores_of(const Sample& sample) {
  const Sample restores = sample.of(Op::kRestore);
  return restores.size() > 0 ? restores : sample.of(Op::kGet);
}

Sample saves_of(const Sample& sample) {
  const Sample saves = sample.of(Op::kRestore).where([](auto&, auto& outcome) {
    return outcome.puts > outcome.dropped_puts;
  });
  return saves.size() > 0 ? saves : sample.of(Op::kPut);
}

Histogram lookups_of(const Sample& sample) {
  return sample.where([](auto& request, auto&) { return request.looks_up_first; })
      .waits(&Outcome::looked_up);
}

double byte_hit_ratio(const Sample& restores) {
  return ratio(restores.sum(&Outcome::hit_bytes), restores.bytes_named());
}

// While they waited: the rate that one of them saw.
double gb_per_second(const Sample& restores) {
  const uint64_t nanoseconds = restores.sum([](auto& one) { return one.read / 1ns; });
  return ratio(restores.sum(&Outcome::verified_bytes), nanoseconds);
}

double share_of_puts(const Sample& sample, uint32_t Outcome::*some) {
  return ratio(sample.sum(some), sample.sum(&Outcome::puts));
}

void add_waits(const Sample& timed, Report& report) {
  report.set("lookup_us", lookups_of(timed));
  report.set("restore_us", restores_of(timed).waits(&Outcome::read));
  report.set("restore_and_verify_us", restores_of(timed).waits(&Outcome::verified));
  report.set("save_us", saves_of(timed).waits(&Outcome::write));
  report.set("save_queued_us", saves_of(timed).waits(&Outcome::save_queued));
  report.set("get_us", timed.of(Op::kGet).waits(&Outcome::read));
  report.set("put_us", timed.of(Op::kPut).waits(&Outcome::write));
  report.set("delete_us", timed.of(Op::kDelete).waits(&Outcome::write));
  report.set("queued_us", timed.waits(&Outcome::queued));
  report.set("lateness_us", timed.waits([](auto& one) { return one.started - one.queued; }));
}

// Of the restores that needed more than local hits.
void add_phases(const Sample& restores, Report& report) {
  const Sample some = restores.where([](auto&, auto& one) { return total(one.phases) > 0s; });
  if (some.size() == 0) {
    return;
  }
  for (const protocol::ReadPhase& phase : protocol::kReadPhases) {
    report.set("restore_phases_us." + std::string(phase.name),
               some.waits([&](auto& one) { return one.phases.*phase.time; }));
  }
}

// What the restores beyond the p99 waited for, on average.
void add_tail(const Sample& restores, Report& report) {
  const std::chrono::duration<double, std::micro> p99(
      restores.waits(&Outcome::read).percentile_us(0.99));
  const Sample tail = restores.where([&](auto&, auto& one) { return one.read >= p99; });
  const auto add_mean = [&](std::string_view name, auto wait) {
    const uint64_t sum = tail.sum([&](auto& one) { return wait(one) / 1us; });
    report.set("tail.mean_us." + std::string(name), ratio(sum, tail.size()));
  };
  report.set("tail.mean_bytes", ratio(tail.sum(&Outcome::verified_bytes), tail.size()));
  add_mean("start", [](auto& one) { return one.started; });
  for (const protocol::ReadPhase& phase : protocol::kReadPhases) {
    add_mean(phase.name, [&](auto& one) { return one.phases.*phase.time; });
  }
}

void add_prefix_classes(const Sample& restores, Report& report) {
  uint64_t least = 0;
  for (const uint64_t most : kPrefixClasses) {
    const Sample some = restores.where([&](auto&, auto& outcome) {
      return outcome.verified_bytes >= least && outcome.verified_bytes <= most;
    });
    if (some.size() > 0) {
      Report row;
      row.set("prefix", most == 0            ? "none"
                        : most == UINT64_MAX ? "over " + size_text(least - 1)
                                             : "to " + size_text(most));
      row.set("mean_bytes", ratio(some.sum(&Outcome::verified_bytes), some.size()));
      row.set("restore_us", some.waits(&Outcome::read));
      row.set("gb_per_second", gb_per_second(some));
      add_phases(some, row);
      report.add_row("by_prefix_size", row);
    }
    least = most + 1;
  }
}

void add_answers(const Sample& all, bool losses_are_wrong, Report& report) {
  const uint64_t corrupt = all.sum(&Outcome::corrupt) + all.sum(&Outcome::changed_while_held);
  const uint64_t stale = all.sum(&Outcome::stale);
  const uint64_t lost = all.sum(&Outcome::lost);
  report.set("wrong_answers", corrupt + stale + (losses_are_wrong ? lost : 0));
  report.set("corrupt_values", corrupt);
  report.set("stale_values", stale);
  report.set("lost_pinned_values", lost);
}

void add_hits_and_puts(const Sample& timed, double seconds, Report& report) {
  const uint64_t asked = timed.of(Op::kRestore).bytes_named() + timed.of(Op::kGet).bytes_named();
  const uint64_t hits = timed.sum(&Outcome::hits);
  report.set("byte_hit_ratio", ratio(timed.sum(&Outcome::hit_bytes), asked));
  report.set("local_hit_share", ratio(timed.sum(&Outcome::local_hits), hits));
  report.set("refused_put_share", share_of_puts(timed, &Outcome::refused_puts));
  report.set("dropped_put_share", share_of_puts(timed, &Outcome::dropped_puts));
  report.set("unknown_put_share", share_of_puts(timed, &Outcome::unknown_puts));
  report.set("hits_per_second", ratio(hits, seconds));
  report.set("puts_per_second", ratio(timed.sum(&Outcome::puts), seconds));
  report.set("saved_gb_per_second", ratio(timed.sum(&Outcome::written_bytes), seconds) / 1e9);
}

// A restore whose match and read both asked a master counts twice, so the share errs low.
void add_reads(const Sample& restores, const Traffic& traffic, Report& report) {
  if (traffic.reads > 0) {
    report.set("share_without_master",
               std::max(0.0, 1 - ratio(traffic.reads_by_masters, restores.size())));
  }
}

void add_disks(const Sample& timed, const Fill& fill, StoreShape shape, Report& report) {
  if (shape.total_disk_bytes == 0) {
    return;
  }
  const uint64_t hit_bytes = fill.traffic.disk_hit_bytes;
  const uint64_t written_bytes = fill.traffic.disk_written_bytes;
  report.set("total_disk_bytes", shape.total_disk_bytes);
  report.set("disk_fill", fill.disks);
  report.set("disk_hit_share", ratio(hit_bytes, timed.sum(&Outcome::verified_bytes)));
  report.set("disk_written_bytes", written_bytes);
  report.set("disk_written_share",
             ratio(written_bytes, shape.replicas * timed.sum(&Outcome::written_bytes)));
}

// A backlog grows if the run's last requests take far longer than its first.
void add_service(const Trace& trace, const Sample& timed, Report& report) {
  const Duration span = 3 * trace.warm_up();
  const Sample first = timed.due(0s, trace.warm_up() + span / 4);
  const Sample last = timed.due(trace.warm_up() + span * 9 / 10);
  const double first_us = first.waits(&Outcome::ended).percentile_us(0.5);
  const double last_us = last.waits(&Outcome::ended).percentile_us(0.5);
  const bool backlog_grows = last_us > 1.5 * first_us + 100'000;
  const double served = ratio(timed.in(Outcome::State::kServed).size(), timed.size());
  report.set("timed_requests", timed.size());
  report.set("failed_requests", timed.in(Outcome::State::kFailed).size());
  report.set("abandoned_requests", timed.in(Outcome::State::kAbandoned).size());
  report.set("served_share", served);
  report.set("backlog_grows", backlog_grows);
  // A full queue of saves is a backlog too, though it cannot grow.
  const bool drops_saves = share_of_puts(timed, &Outcome::dropped_puts) > 0.01;
  report.set("kept_up", served >= 0.99 && !backlog_grows && !drops_saves);
}

void add_cpu(const Sample& timed, const Recording& recording, Report& report) {
  const double seconds = in_seconds(recording.timed);
  const double gigabytes = static_cast<double>(timed.sum(&Outcome::verified_bytes)) / 1e9;
  report.set("verified_gb_per_second", ratio(gigabytes, seconds));
  report.set("verified_gb_per_core_second", ratio(gigabytes, recording.cpu.core_seconds()));
  report.set("cores.total", ratio(recording.cpu.core_seconds(), seconds));
  for (const auto& [kind, used] : recording.cpu_seconds_by_kind) {
    report.set("cores." + kind, ratio(used, seconds));
  }
  report.set("cores.interrupts", ratio(recording.cpu.own_interrupt_seconds(), seconds));
  report.set("cores.busy_on_machine", ratio(recording.cpu.machine_seconds, seconds));
  report.set("cores.stolen", ratio(recording.cpu.stolen_seconds, seconds));
  report.set("cores.available", usable_cores());
  report.set("stolen_seconds", recording.cpu.stolen_seconds);
  report.set("cold_buffers", recording.cold_buffers);
}

// Faults that are due together are carried out one after another.
std::set<uint32_t> hosts_struck_at(Duration due, const Trace& trace, const Recording& recording) {
  std::set<uint32_t> hosts;
  for (size_t index = 0; const InflictedFault& struck : recording.faults) {
    if (trace.faults[index++].due == due && struck.host) {
      hosts.insert(*struck.host);
    }
  }
  return hosts;
}

void add_faults(const Trace& trace, const Sample& restores, const Recording& recording,
                Report& report) {
  if (recording.faults.empty()) {
    return;
  }
  const Sample calm = restores.due(0s, recording.faults.front().fault.due);
  report.set("calm_restore_us", calm.waits(&Outcome::read));
  report.set("calm_lookup_us", lookups_of(calm));
  report.set("calm_byte_hit_ratio", byte_hit_ratio(calm));
  for (size_t index = 0; const auto& [fault, node, host, error] : recording.faults) {
    const std::set<uint32_t> struck = hosts_struck_at(trace.faults[index++].due, trace, recording);
    const Sample others =
        restores.due(fault.due, fault.due + kAftermath).where([&](auto& request, auto&) {
          return !struck.contains(request.host);
        });
    const Duration repairs_begin = fault.due + protocol::kSilentAfter + protocol::kRepairAfterCrash;
    Report row;
    row.set("at_s", in_seconds(fault.due));
    row.set("what", kMishapNames[static_cast<size_t>(fault.what)]);
    row.set("role", kRoleNames[static_cast<size_t>(fault.role)]);
    row.set("node", node);
    row.set("other_hosts_restore_us", others.waits(&Outcome::read));
    row.set("other_hosts_in_repair_us",
            others.due(repairs_begin - protocol::kRenewalInterval, repairs_begin + kStartOfRepair)
                .waits(&Outcome::read));
    row.set("other_hosts_lookup_us", lookups_of(others));
    row.set("other_hosts_byte_hit_ratio", byte_hit_ratio(others));
    row.set("error", error);
    for (const auto [request, outcome] : others.slowest(kSlowestListed)) {
      Report slow;
      slow.set("after_ms", in_seconds(request->due - fault.due) * 1e3);
      slow.set("host", request->host);
      slow.set("started_ms", in_seconds(outcome->started) * 1e3);
      slow.set("lookup_ms", in_seconds(outcome->looked_up) * 1e3);
      slow.set("restore_ms", in_seconds(outcome->read) * 1e3);
      slow.set("bytes", outcome->verified_bytes);
      row.add_row("slowest", slow);
    }
    report.add_row("faults", row);
  }
}

// From the first roll to the end. A host counts as another until its turn, and from the next one's.
void add_rolling(const Trace& trace, const Sample& restores, const Recording& recording,
                 uint64_t capacity, Report& report) {
  std::map<Duration, std::optional<uint32_t>> turns;
  for (const InflictedFault& each : recording.faults) {
    if (each.fault.what == Mishap::kRoll) {
      turns[each.fault.due] = each.host;
    }
  }
  if (turns.empty()) {
    return;
  }
  const Duration begin = turns.begin()->first;
  const Sample during = restores.due(begin);
  const Sample others = during.where([&](const Request& request, auto& /*outcome*/) {
    return request.host != std::prev(turns.upper_bound(request.due))->second;
  });
  report.set("rolling.restore_us", during.waits(&Outcome::read));
  report.set("rolling.other_hosts_restore_us", others.waits(&Outcome::read));
  report.set("rolling.byte_hit_ratio", byte_hit_ratio(during));
  report.set("rolling.ideal_lru_byte_hit_ratio",
             ideal_lru_byte_hit_ratio(trace, capacity, {begin}));
  report.set("rolling.calm_ideal_lru_byte_hit_ratio",
             ideal_lru_byte_hit_ratio(trace, capacity, {trace.warm_up(), begin}));
}

void add_burst_periods(const Trace& trace, const Sample& timed, uint64_t capacity, Report& report) {
  if (!trace.burst) {
    return;
  }
  const auto [begin, end] = *trace.burst;
  const Duration settled = end + (end - begin) * 3 / 5;  // Three seconds, after a burst of five.
  const std::pair<const char*, Period> periods[] = {{"before", {trace.warm_up(), begin}},
                                                    {"during", {begin, end}},
                                                    {"settling", {end, settled}},
                                                    {"after", {settled}}};
  for (const auto& [name, period] : periods) {
    const Sample some = timed.due(period.begin, period.end);
    const double seconds = in_seconds(std::min(period.end, trace.length()) - period.begin);
    Report part;
    part.set("from_s", in_seconds(period.begin));
    part.set("restore_us", restores_of(some).waits(&Outcome::read));
    part.set("save_us", saves_of(some).waits(&Outcome::write));
    part.set("ideal_lru_byte_hit_ratio", ideal_lru_byte_hit_ratio(trace, capacity, period));
    add_hits_and_puts(some, seconds, part);
    part.set("verified_gb_per_second", ratio(some.sum(&Outcome::verified_bytes), seconds) / 1e9);
    report.set(std::string("burst.") + name, part);
  }
}

// On the machine's CLOCK_BOOTTIME, so that they can be matched with what was done to the cluster.
void add_failures(const Trace& trace, const Recording& recording, Report& report) {
  for (size_t index = 0; index < trace.requests.size(); ++index) {
    const Outcome& outcome = recording.outcomes[index];
    if (outcome.state == Outcome::State::kFailed || outcome.refused_puts > 0) {
      const Duration due = (recording.start + trace.requests[index].due).time_since_epoch();
      Report row;
      row.set("host", trace.requests[index].host);
      row.set("due_s", in_seconds(due));
      row.set("ended_s", in_seconds(due + outcome.ended));
      row.set("refused_puts", outcome.refused_puts);
      row.set("unknown_puts", outcome.unknown_puts);
      report.add_row("failures", row);
    }
  }
}

void add_timeline(const Trace& trace, const Sample& restores, Report& report) {
  const Duration step = trace.length() / kTimelineSteps + 1ns;
  for (Duration from{}; from <= trace.length(); from += step) {
    const Sample some = restores.due(from, from + step);
    if (some.size() > 0) {
      const Histogram waits = some.waits(&Outcome::read);
      Report row;
      row.set("at_s", in_seconds(from));
      row.set("p50_us", waits.percentile_us(0.5));
      row.set("p99_us", waits.percentile_us(0.99));
      row.set("byte_hit_ratio", byte_hit_ratio(some));
      report.add_row("timeline", row);
    }
  }
}

size_t owners_ended(const Trace& trace) {
  size_t kills = 0;
  size_t restarts = 0;
  for (const Fault& fault : trace.faults) {
    const bool is_restart = fault.what == Mishap::kRestart || fault.what == Mishap::kRestartEmpty;
    kills += fault.role == Role::kOwner && fault.what == Mishap::kKill ? 1 : 0;
    restarts += fault.role == Role::kOwner && is_restart ? 1 : 0;
  }
  return std::max(kills, restarts);
}

}  // namespace

uint64_t capacity_of(StoreShape shape) {
  return usable_capacity(shape.total_pool_bytes + shape.total_disk_bytes, shape.replicas);
}

void add_figures(const Trace& trace, const Recording& recording, StoreShape shape, bool keeps_pins,
                 Report& report) {
  const Sample all(trace, recording.outcomes);
  const Sample timed = all.due(trace.warm_up());
  const uint64_t capacity = capacity_of(shape);
  report.set("timed_seconds", in_seconds(recording.timed));
  report.set("requests", trace.requests.size());
  report.set("requests_of_dead_workers", trace.requests.size() - all.size());
  add_service(trace, timed, report);
  add_answers(all, keeps_pins && owners_ended(trace) < shape.replicas, report);
  add_waits(timed, report);
  report.set("ideal_lru_byte_hit_ratio", ideal_lru_byte_hit_ratio(trace, capacity));
  add_hits_and_puts(timed, in_seconds(recording.timed), report);
  report.set("pool_fill", recording.mean_fill.all);
  report.set("saved_fill", recording.mean_fill.saved);
  add_disks(timed, recording.mean_fill, shape, report);
  add_reads(restores_of(timed), recording.mean_fill.traffic, report);
  add_cpu(timed, recording, report);
  add_phases(restores_of(timed), report);
  add_tail(restores_of(timed), report);
  add_prefix_classes(restores_of(timed), report);
  add_faults(trace, restores_of(timed), recording, report);
  add_rolling(trace, restores_of(timed), recording, capacity, report);
  add_burst_periods(trace, timed, capacity, report);
  add_failures(trace, recording, report);
  add_timeline(trace, restores_of(all), report);
}

}  // namespace poolkv::bench
