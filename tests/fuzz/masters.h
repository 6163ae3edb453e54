#pragma once

#include <deque>
#include <functional>
#include <map>

#include "consensus/recovery/census.h"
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

  MasterId id_of(size_t index) const;
  consensus::LogSummary log_of(size_t index, GroupId group) const;
  // The next frame between those two ends with these bytes.
  void forge(size_t from, size_t to, ByteSpan messages);

 private:
  class Process;

  void settle();

  Time now_{1s};
  Random random_{1};
  std::array<consensus::MemoryDisk, kCount> disks_;
  std::array<std::unique_ptr<Process>, kCount> processes_;
  std::deque<std::function<void()>> under_way_;
  // By sender and receiver. Once there has been one, no frame need be honest.
  std::map<std::pair<MasterId, MasterId>, Bytes> forgeries_;
};

}  // namespace poolkv::fuzz
