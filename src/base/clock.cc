#include "base/clock.h"

#include <ctime>

namespace poolkv {
namespace {

Duration read(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

}  // namespace

Time Clock::now() {
  return Time(read(CLOCK_BOOTTIME));
}

Duration process_cpu_time() {
  return read(CLOCK_PROCESS_CPUTIME_ID);
}

}  // namespace poolkv
