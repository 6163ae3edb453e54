#include "bench/replay/stores/throttle.h"

#include <csignal>

namespace poolkv::bench {
namespace {

constexpr Duration kPeriod = 100ms;

}  // namespace

Child throttle(pid_t process, Duration quota) {
  return Child::fork([=] {
    const Time first(Clock::now().time_since_epoch() / kPeriod * kPeriod);
    for (Time start = first; kill(process, SIGSTOP) == 0; start += kPeriod) {
      sleep_until(start + kPeriod - quota);
      kill(process, SIGCONT);
      sleep_until(Clock::now() + quota);
    }
    return Result<>();
  });
}

}  // namespace poolkv::bench
