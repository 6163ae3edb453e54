#include "bench/replay/stores/throttle.h"

#include <csignal>

namespace poolkv::bench {
namespace {

constexpr Duration kPeriod = 100ms;

}  // namespace

// No fork: in a process with gigabytes, every page would then fault at its next write.
std::jthread throttle(pid_t process, Duration quota) {
  return std::jthread([=](const std::stop_token& stop) {
    const Time first(Clock::now().time_since_epoch() / kPeriod * kPeriod);
    for (Time start = first; !stop.stop_requested() && kill(process, SIGSTOP) == 0;
         start += kPeriod) {
      sleep_until(start + kPeriod - quota);
      kill(process, SIGCONT);
      sleep_until(Clock::now() + quota);
    }
  });
}

}  // namespace poolkv::bench
