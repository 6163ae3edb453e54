// A repair to stand behind: an owner that holds many values is killed, and starts again empty.
#pragma once

#include "bench/remote/testbed.h"

namespace poolkv::bench {

class RepairStorm {
 public:
  explicit RepairStorm(Testbed& testbed)
      : testbed_(testbed), victim_(testbed.cluster().owners.back()) {}

  const std::string& victim() const { return victim_.name; }

  // Returns once the first values have been repaired.
  Result<> begin();
  // False a little before the last value is repaired, never after.
  bool goes_on();
  // Gives the bytes that have been repaired since `begin` returned, roughly.
  uint64_t end();

 private:
  size_t forget_repaired();
  bool is_repaired(const StockedBlock& block);

  Testbed& testbed_;
  local::Node victim_;
  std::vector<StockedBlock> blocks_;
  std::vector<StockedBlock> watched_;  // Some of them, until they are seen repaired.
  size_t watched_at_start_ = 0;
};

}  // namespace poolkv::bench
