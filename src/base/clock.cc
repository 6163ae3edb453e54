#include "base/clock.h"

#include <ctime>

namespace poolkv {

Time Clock::now() {
  timespec now{};
  clock_gettime(CLOCK_BOOTTIME, &now);
  return Time(std::chrono::seconds(now.tv_sec) + Duration(now.tv_nsec));
}

}  // namespace poolkv
