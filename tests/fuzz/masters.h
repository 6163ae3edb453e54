#pragma once

#include <deque>
#include <functional>

#include "protocol/control.h"
#include "unit/consensus/memory_disk.h"

namespace poolkv::fuzz {

// Real masters with real consensus, on disks in memory and a network that loses nothing.
class Masters {
 public:
  static constexpr size_t kCount = 3;

  static std::string name_of(size_t index) { return "m" + std::to_string(index); }

  Masters();  // Every group has a leader.
  ~Masters();

  void pass(Duration span);
  void restart(size_t index);
  void wipe(size_t index);
  void give(size_t index, ByteSpan order);  // With an operator's certificate.

 private:
  class Process;

  void settle();

  Time now_{1s};
  Random random_{1};
  std::array<consensus::MemoryDisk, kCount> disks_;
  std::array<std::unique_ptr<Process>, kCount> processes_;
  std::deque<std::function<void()>> under_way_;
};

}  // namespace poolkv::fuzz
