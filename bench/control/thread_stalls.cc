#include "bench/control/thread_stalls.h"

#include <sys/ptrace.h>
#include <sys/wait.h>

#include <map>
#include <thread>

#include "base/random.h"
#include "base/system.h"
#include "bench/common/cpu.h"

namespace poolkv::bench::control {
namespace {

constexpr int kGapsPerStall = 4;
constexpr int kBusyShare = 200;  // A thread counts if it has run for one part of the time in this.

std::vector<pid_t> threads_busy_during(pid_t process, Duration span) {
  std::map<pid_t, Duration> before;
  for (const ThreadTime& thread : thread_times(process)) {
    before[thread.id] = thread.used;
  }
  std::this_thread::sleep_for(span);
  std::vector<pid_t> busy;
  for (const ThreadTime& thread : thread_times(process)) {
    if (thread.used - before[thread.id] > span / kBusyShare) {
      busy.push_back(thread.id);
    }
  }
  return busy;
}

// A signal would stop the whole process.
Result<> stall(pid_t thread, Duration span) {
  int status = 0;
  if (ptrace(PTRACE_SEIZE, thread, nullptr, nullptr) != 0 ||
      ptrace(PTRACE_INTERRUPT, thread, nullptr, nullptr) != 0 ||
      waitpid(thread, &status, __WALL) != thread) {
    return errno_error("cannot stall a master's thread with ptrace");
  }
  std::this_thread::sleep_for(span);
  const bool stopped_for_signal = status >> 16 != PTRACE_EVENT_STOP;
  ptrace(PTRACE_DETACH, thread, nullptr, intptr_t{stopped_for_signal ? WSTOPSIG(status) : 0});
  return {};
}

}  // namespace

Result<uint64_t> stall_threads(pid_t process, Duration longest, Time end) {
  Random random(entropy());
  const auto up_to = [&](Duration most) { return Duration(random.below(most.count())); };
  uint64_t stalls = 0;
  while (longest > 0s && Clock::now() < end) {
    const Duration gap = std::min<Duration>(up_to(kGapsPerStall * longest), end - Clock::now());
    const std::vector<pid_t> busy = threads_busy_during(process, gap);
    if (busy.empty() || Clock::now() >= end) {
      continue;
    }
    if (Result<> done = stall(busy[random.below(busy.size())], up_to(longest)); !done) {
      return done.error();
    }
    ++stalls;
  }
  return stalls;
}

}  // namespace poolkv::bench::control
