#include "bench/replay/crew.h"

#include <fmt/core.h>
#include <unistd.h>

#include <csignal>

#include "base/system.h"

namespace poolkv::bench {
namespace {

constexpr size_t kStartedAtOnce = 24;

}  // namespace

Crew::Crew(const Store& store, Stage& stage, Layout layout, uint32_t threads)
    : store_(store),
      stage_(stage),
      layout_(layout),
      scripts_(write_scripts(stage.trace, layout, threads)),
      workers_(scripts_.size()) {
  for (size_t worker = 0; worker < workers_.size(); ++worker) {
    scripts_[worker].needs.cold_buffers = stage.cold_buffers.begin();
    start(worker);
    // A peer's client can time out while hundreds of others load and touch their memory.
    if (worker >= kStartedAtOnce) {
      const size_t earlier = worker - kStartedAtOnce;
      while (stage_.phases[earlier] == Stage::Phase::kConnecting &&
             workers_[earlier]->is_running()) {
        sleep_until(Clock::now() + 1ms);
      }
    }
  }
}

void Crew::start(size_t worker) {
  workers_[worker].reset();
  stage_.phases[worker] = Stage::Phase::kConnecting;
  workers_[worker] = Child::fork([&] { return work(worker); });
}

Result<> Crew::work(size_t worker) const {
  const bool is_restart = stage_.start().load() != Time();
  const auto trace_time = [&] { return Clock::now() - stage_.start().load(); };
  allow_many_descriptors();
  auto session = store_.connect(scripts_[worker].needs);
  while (!session && is_restart && trace_time() < stage_.trace.length()) {
    sleep_until(Clock::now() + 100ms);  // Its owner is down as well.
    session = store_.connect(scripts_[worker].needs);
  }
  if (!session && !is_restart) {
    return session.error();
  }
  stage_.phases[worker] = Stage::Phase::kReady;
  while (stage_.start().load() == Time()) {
    sleep_until(Clock::now() + 20ms);
  }
  if (session) {
    play_script(scripts_[worker], is_restart ? trace_time() : 0s, **session, stage_);
  }
  stage_.phases[worker] = Stage::Phase::kDone;
  // Stays, so that its CPU time can be read and its end costs the other workers nothing.
  while (true) {
    pause();
  }
}

Result<bool> Crew::has_reached(Stage::Phase phase) {
  bool all = true;
  for (size_t worker = 0; worker < workers_.size(); ++worker) {
    if (!workers_[worker]) {
      continue;
    }
    if (!workers_[worker]->is_running()) {
      return Error{ErrorCode::kSystem,
                   fmt::format("worker {} of host {} ended by itself", worker % layout_.workers,
                               worker / layout_.workers)};
    }
    all = all && stage_.phases[worker] >= phase;
  }
  return all;
}

std::vector<pid_t> Crew::pids() const {
  std::vector<pid_t> pids;
  for (const std::optional<Child>& worker : workers_) {
    if (worker) {
      pids.push_back(worker->pid());
    }
  }
  return pids;
}

size_t Crew::inflict(const Fault& fault) {
  const size_t worker = victims_.choose(fault.what, fault.host * layout_.workers + fault.worker);
  std::optional<Child>& child = workers_[worker];
  if (fault.what == Mishap::kRestart || fault.what == Mishap::kRestartEmpty ||
      fault.what == Mishap::kRoll) {
    start(worker);
  } else if (fault.what == Mishap::kKill) {
    child.reset();
  } else if (child) {
    // A worker has no network to lose, so stopping it is the only way to cut it off.
    const bool stops = fault.what != Mishap::kResume && fault.what != Mishap::kHeal;
    child->signal(stops ? SIGSTOP : SIGCONT);
  }
  return worker;
}

void Crew::resume_all() {
  for (std::optional<Child>& worker : workers_) {
    if (worker) {
      worker->signal(SIGCONT);
    }
  }
}

}  // namespace poolkv::bench
