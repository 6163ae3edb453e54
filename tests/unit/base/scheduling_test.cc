#include "base/scheduling.h"

#include <gtest/gtest.h>
#include <sched.h>

#include <thread>

namespace poolkv {
namespace {

cpu_set_t own_cores() {
  cpu_set_t cores{};
  sched_getaffinity(0, sizeof cores, &cores);
  return cores;
}

int common_cores(cpu_set_t one, const cpu_set_t& other) {
  CPU_AND(&one, &one, &other);
  return CPU_COUNT(&one);
}

TEST(Scheduling, ThreadsThatKeepApartShareNoCoreAndTakeOnlyThoseOfTheirProcess) {
  const cpu_set_t all = own_cores();
  cpu_set_t first{};
  cpu_set_t second{};
  std::thread([&] {
    keep_apart();
    first = own_cores();
    std::thread([&] {
      keep_apart();
      second = own_cores();
    }).join();
  }).join();

  EXPECT_EQ(common_cores(first, all), CPU_COUNT(&first));
  EXPECT_EQ(common_cores(second, all), CPU_COUNT(&second));
  const bool are_too_few = CPU_COUNT(&all) < 8;
  EXPECT_EQ(common_cores(first, second), are_too_few ? CPU_COUNT(&all) : 0);
  EXPECT_EQ(common_cores(own_cores(), all), CPU_COUNT(&all));
}

}  // namespace
}  // namespace poolkv
