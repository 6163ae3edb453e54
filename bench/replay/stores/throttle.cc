#include "bench/replay/stores/throttle.h"

#include <csignal>

namespace poolkv::bench {
namespace {

// Too little for a master's work, and often enough that it is not deposed.
constexpr Duration kQuota = 3ms;
constexpr Duration kPeriod = 100ms;

}  // namespace

Child throttle(pid_t process) {
  return Child::fork([process] {
    for (Time start = Clock::now(); kill(process, SIGSTOP) == 0; start += kPeriod) {
      sleep_until(start + kPeriod - kQuota);
      kill(process, SIGCONT);
      sleep_until(Clock::now() + kQuota);
    }
    return Result<>();
  });
}

}  // namespace poolkv::bench
