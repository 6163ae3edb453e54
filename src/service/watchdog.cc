#include "service/watchdog.h"

#include <spdlog/spdlog.h>

#include <condition_variable>

#include "service/daemon.h"
#include "service/units.h"

namespace poolkv::service {
namespace {

constexpr Duration kBetweenWatchdogsLooks = 1s;

void watch_turns(const std::stop_token& stop, Duration timeout, const Watchdog::Signs& signs) {
  pthread_setname_np(pthread_self(), "watchdog");
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any sleeper;
  Time last_turn;
  Duration hung{};
  while (!sleeper.wait_for(lock, stop, kBetweenWatchdogsLooks,
                           [&] { return stop.stop_requested(); })) {
    const Time turn = signs.last_turn();
    const bool was_overdue = hung > timeout;
    hung = std::exchange(last_turn, turn) == turn ? hung + kBetweenWatchdogsLooks : 0s;
    if (hung > timeout && signs.may_end()) {
      spdlog::error("ending, since the main thread has hung for {}", format_duration(timeout));
      signs.before_end();
      exit_at_once(kExitFailure);
    }
    if (hung > timeout && !was_overdue) {
      spdlog::error(
          "the main thread has hung for {}, but to end might lose values. Kill this process once "
          "`poolkv status` shows that others have them",
          format_duration(timeout));
    }
  }
}

}  // namespace

Watchdog::Watchdog(Duration timeout, Signs signs) {
  if (timeout > 0s) {
    thread_ = std::jthread(watch_turns, timeout, std::move(signs));
  }
}

}  // namespace poolkv::service
