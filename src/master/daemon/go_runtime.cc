#include "master/daemon/go_runtime.h"

#include <pthread.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <cstdio>

#include "consensus/raft/raft.h"
#include "master/daemon/huge_pages.h"
#include "service/daemon.h"

namespace poolkv::master {
namespace {

constinit std::atomic<bool> has_go_started = false;

// Go's threads inherit what is set here.
[[gnu::constructor(101)]] void prepare_for_go(int /*argc*/, char** argv) {
  restart_with_huge_pages(argv);  // First, since no thread can be started during an exec.
  reserve_standard_streams();
  // A stop signal that went to one of them would end the process on the spot.
  service::block_stop_signals();
  // Every call into Go wakes its monitor, which then polls every 20 µs: see journal/cpu.md.
  prctl(PR_SET_TIMERSLACK, Duration(20ms).count());
}

}  // namespace

void finish_starting_go() {
  consensus::tune_go_for_one_node();
  has_go_started = true;
  prctl(PR_SET_TIMERSLACK, 0);  // The default again, for this thread and those that it starts.
}

// Go aborts if it cannot start a thread, so the linker sends its calls through the second of these.
using StartThread = int(pthread_t*, const pthread_attr_t*, void* (*)(void*), void*);
[[gnu::visibility("default")]] StartThread try_go_thread asm("__real_pthread_create");
[[gnu::used]] StartThread start_go_thread asm("__wrap_pthread_create");

int start_go_thread(pthread_t* thread, const pthread_attr_t* attributes, void* (*body)(void*),
                    void* argument) {
  const int error = try_go_thread(thread, attributes, body, argument);
  if (error == EAGAIN && !has_go_started) {  // Nor may C++'s streams have.
    std::fputs("poolkv-master: cannot start a thread; raise the limit on tasks\n", stderr);
    _exit(service::kExitFailure);
  }
  return error;
}

}  // namespace poolkv::master
