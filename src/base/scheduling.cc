#include "base/scheduling.h"

#include <linux/sched.h>
#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <cstdint>

#include "base/scramble.h"

namespace poolkv {
namespace {

// The kernel's sched_attr. Its header clashes with the C library's.
struct Attributes {
  uint32_t size;
  uint32_t policy;
  uint64_t flags;
  int32_t nice;
  uint32_t priority;
  uint64_t runtime;
  uint64_t deadline;
  uint64_t period;
};

// The first thread is asked, since this one has the cores of whichever started it.
cpu_set_t cores_of_process() {
  cpu_set_t cores{};
  sched_getaffinity(getpid(), sizeof cores, &cores);
  return cores;
}

}  // namespace

void set_time_slice(Duration slice) {
  Attributes attributes{};
  // Any other policy is the operator's choice.
  if (syscall(SYS_sched_getattr, 0, &attributes, sizeof attributes, 0) == 0 &&
      attributes.policy == SCHED_NORMAL) {
    attributes.runtime = slice.count();
    syscall(SYS_sched_setattr, 0, &attributes, 0);
  }
}

void keep_apart() {
  constexpr unsigned kCoresToChooseFrom = 4;
  static std::atomic<unsigned> turns = 0;
  cpu_set_t cores = cores_of_process();
  const unsigned count = CPU_COUNT(&cores);
  const unsigned groups = count / kCoresToChooseFrom;
  if (groups < 2) {
    return;
  }
  const uint64_t group = (scramble(getpid()) + turns++) % groups;
  for (unsigned core = 0, place = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &cores) && place++ * groups / count != group) {
      CPU_CLR(core, &cores);
    }
  }
  sched_setaffinity(0, sizeof cores, &cores);
}

void use_all_cores() {
  const cpu_set_t cores = cores_of_process();
  sched_setaffinity(0, sizeof cores, &cores);
}

}  // namespace poolkv
