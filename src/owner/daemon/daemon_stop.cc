// How an owner ends: by a drain or a shutdown, or for a restart that keeps its pool.
#include <spdlog/spdlog.h>
#include <unistd.h>

#include "owner/daemon/daemon.h"
#include "service/units.h"

namespace poolkv::owner {
namespace {

constexpr std::string_view kHowToGiveUp =
    "To give them up, as when the whole fleet is shut down, send a second signal, the other of "
    "SIGTERM and SIGINT: `systemctl kill --signal=INT poolkv-owner; systemctl kill poolkv-owner`, "
    "or `kubectl delete pod NAME --now`";

}  // namespace

void Daemon::on_stop_signal(Duration delay) {
  const bool is_second = std::exchange(has_had_stop_signal_, true);
  if (is_second && restart_from_ && is_pool_kept_) {
    exit_and_keep_pool();
  } else if (is_second) {
    size_t last_copies = 0;
    tell([&](Time) { last_copies = core_.graceful_stop().last_copies(); });
    spdlog::warn("stopping at once, with what may be the last copies of {} values", last_copies);
    if (last_copies > 0 && is_pool_kept_) {
      exit_and_keep_pool();
    }
    loop_.stop();
  } else if (delay > 0s && !leave_by_) {
    restart_from_ = restart_from_.value_or(Clock::now() + delay);
  } else if (!leave_by_) {
    begin_drain();
  }
}

void Daemon::on_restart_signal() {
  if (!leave_by_) {
    restart_from_ = Clock::now();
  }
}

void Daemon::stop_when_ready_for_restart() {
  const auto is_too_soon = [this] {
    return Clock::now() < (is_pool_kept_ ? *restart_from_ : pool_was_kept_ + await_keeper_);
  };
  if (is_too_soon()) {
    return;
  }
  tend_pool();  // The keeper may have gone just now.
  if (is_too_soon()) {
    return;
  }
  bool is_announced = false;
  bool may_stop = false;
  bool has_fleeting_copies = false;
  bool is_pool_known = false;
  tell([&](Time now) {
    is_announced = is_pool_kept_ && core_.announce_restart(now);
    may_stop = is_announced && core_.may_stop_for_restart(now);
    has_fleeting_copies = !is_announced && core_.has_fleeting_copies();
    is_pool_known = core_.fleet().is_pool_known();
  });
  if (may_stop) {
    exit_and_keep_pool();
  }
  if (const Time now = Clock::now();
      !is_pool_known && now > *restart_from_ + 1s && complaints_.due(now)) {
    spdlog::warn(
        "the restart waits until the masters have heard of the keeper, or the next run would have "
        "to drop the pool. Bring them back");
  }
  if (has_fleeting_copies) {
    spdlog::warn(
        "stopping in place of the restart, since some values are only on a drive that does not "
        "sync, where the next run may not find them");
    begin_drain();
  } else if (!is_announced) {
    spdlog::warn("a restart cannot keep this pool, since {}",
                 is_pool_kept_ ? "this owner has not joined" : "no keeper holds it");
    begin_drain();
  }
}

// It ends as if it were killed, so that a successor finds the pool in only one kind of state.
void Daemon::exit_and_keep_pool() {
  spdlog::info("stopping: the keeper has the pool, for the next start");
  const std::lock_guard lock(mutex_);
  parts_.kept->void_index();
  leave_witness_record();
  _exit(0);
}

void Daemon::begin_drain() {
  restart_from_.reset();
  leave_by_ = Clock::now() + drain_timeout_;
  bool is_shutting_down = false;
  tell([&](Time) {
    core_.leave();
    is_shutting_down = core_.fleet().leaves_values_on_disk();
  });
  spdlog::info(
      "{} away for {}, and last copies for as long as it takes; SIGTERM and SIGINT "
      "together stop it at once",
      is_shutting_down ? "writing values to the disk, moving pins" : "moving values",
      service::format_duration(drain_timeout_));
}

void Daemon::stop_when_drained() {
  std::unique_lock lock(mutex_);
  const Time now = Clock::now();
  const bool goes = core_.try_to_go(now >= *leave_by_, now);
  const bool is_drained = core_.graceful_stop().is_drained();
  const bool complains = !goes && now > *leave_by_ + 1s && complaints_.due(now);
  const size_t last_copies = complains ? core_.graceful_stop().last_copies() : 0;
  const size_t unwritten = complains ? core_.graceful_stop().unwritten() : 0;
  const bool is_shutting_down = core_.fleet().leaves_values_on_disk();
  lock.unlock();
  if (is_shutting_down && unwritten > 0) {
    spdlog::warn(
        "staying beyond the --drain-timeout, since {} values are not on the disk yet. It must "
        "work, and the masters must have heard of this run. {}",
        unwritten, kHowToGiveUp);
  } else if (complains) {
    spdlog::warn(
        "staying beyond the --drain-timeout, since {} values have no other holder that is known to "
        "stay with a good copy. To move them, the masters must be in reach, and a live owner must "
        "have room. {}",
        last_copies, kHowToGiveUp);
  }
  if (!goes) {
    return;
  }
  if (is_shutting_down) {
    spdlog::info("stopping: the disk has what is left, for the next start");
  } else if (is_drained) {
    spdlog::info("stopping: nothing is left to move");
  } else {
    spdlog::warn("stopping at the --drain-timeout; the rest will be repaired from other copies");
  }
  loop_.stop();
}

}  // namespace poolkv::owner
