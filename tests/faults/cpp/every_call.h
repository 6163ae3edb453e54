// One thread's workload of every call of the C++ client, as record/every_call.py is for Python.
#pragma once

#include <poolkv/client.h>
#include <poolkv/queue.h>

#include <map>

#include "buffers.h"
#include "log.h"

namespace faults {

// What record/worker.py asks of this process.
struct Plan {
  std::string socket;
  std::string log;
  std::string seed;
  size_t threads = 0;
  double pause = 0;
  double seconds = 0;
  Words raced;
  Words bulky;
  Words wide;
  Words fickle;  // All the keys of the namespace of that name.
  std::map<std::string, size_t, std::less<>> largest;
};

class EveryCall {
 public:
  EveryCall(const Plan& plan, poolkv::Client client, Log& log, uint64_t seed);

  void step();

 private:
  using Batch = std::vector<poolkv::Key>;

  void one_key();
  void look_up();
  void route();
  void view();
  void stream();
  void write();
  void delete_and_save();
  void clear();
  void slots();
  void gather();
  void scatter();
  void fork();
  void be_child(poolkv::Slot& inherited);

  bool chance(double share);
  poolkv::Timeout moment();
  poolkv::Key raced_key();
  Batch batch();
  poolkv::PutOptions options();
  std::vector<Bytes> values_for(const Batch& keys);
  Buffers& buffers_for(std::span<const size_t> sizes);

  // Makes the call directly or through a queue, and may cut it short.
  template <class Call>
  auto make(Call call);
  // The same, written down. `describe` gives a word for each key that the result speaks of.
  template <class Call, class Describe>
  auto record(const char* op, const Batch& keys, Json fields, Call call, Describe describe);
  template <class Call>
  void record_put(const Batch& keys, std::span<const Bytes> values, poolkv::PutOptions options,
                  Call call);

  const Plan& plan_;
  poolkv::Client client_;
  Log& log_;
  Random random_;
  std::optional<poolkv::Queue> queue_;
  poolkv::Timeout timeout_ = poolkv::kDefaultTimeout;
  std::vector<void (EveryCall::*)()> turns_;
  std::vector<Buffers> reused_;  // This step's.
  bool are_taken_back_ = false;  // They were reused while their call was still running.
};

}  // namespace faults
