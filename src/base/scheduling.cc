#include "base/scheduling.h"

#include <linux/sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdint>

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

}  // namespace

void set_time_slice(Duration slice, Waking waking) {
  Attributes attributes{};
  // Any other policy is the operator's choice. The first thread is asked, since this one has the
  // policy of whichever started it.
  if (syscall(SYS_sched_getattr, getpid(), &attributes, sizeof attributes, 0) == 0 &&
      attributes.policy == SCHED_NORMAL) {
    attributes.policy = waking == Waking::kInTurn ? SCHED_BATCH : SCHED_NORMAL;
    attributes.runtime = slice.count();
    syscall(SYS_sched_setattr, 0, &attributes, 0);
  }
}

}  // namespace poolkv
