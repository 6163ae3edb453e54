#include "service/watchdog.h"

#include <spdlog/spdlog.h>

#include <condition_variable>

#include "service/daemon.h"
#include "service/units.h"

namespace poolkv::service {
namespace {

constexpr Duration kBetweenWatchdogsLooks = 1s;

void watch_turns(const std::stop_token& stop, Duration timeout,
                 const std::function<Time()>& last_turn) {
  pthread_setname_np(pthread_self(), "watchdog");
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any sleeper;
  Time seen;
  Duration hung{};
  while (!sleeper.wait_for(lock, stop, kBetweenWatchdogsLooks,
                           [&] { return stop.stop_requested(); })) {
    const Time turn = last_turn();
    hung = std::exchange(seen, turn) == turn ? hung + kBetweenWatchdogsLooks : 0s;
    if (hung > timeout) {
      spdlog::error("ending, since the main thread has hung for {}", format_duration(timeout));
      exit_at_once(kExitFailure);
    }
  }
}

}  // namespace

Watchdog::Watchdog(Duration timeout, std::function<Time()> last_turn) {
  if (timeout > 0s) {
    thread_ = std::jthread(watch_turns, timeout, std::move(last_turn));
  }
}

}  // namespace poolkv::service
