#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

#include "owner/core/alarms.h"
#include "owner/core/context.h"

namespace poolkv::owner {

// The keys that this host's workers are saving. Another save of one waits until its twin has ended,
// and then looks for the value as any save does. So it takes nothing on the twin's word.
class Twins {
 private:
  struct Release {
    Digest key;
    void operator()(Twins* twins) const { twins->release(key); }
  };

 public:
  using Claim = std::unique_ptr<Twins, Release>;
  using Done = std::function<void(bool in_time)>;

  explicit Twins(Context& context) : context_(context) {}

  // Empty if the key is claimed already.
  [[nodiscard]] Claim claim(const Digest& key);
  // False if none of the keys is claimed. Otherwise it calls `done` later, by the deadline.
  [[nodiscard]] bool await(std::span<const Digest> keys, const Deadline& deadline, Done done);

 private:
  struct Waiter {
    Done done;
    Alarms::Handle alarm;
  };

  void release(const Digest& key);
  void wake(uint64_t waiter, bool in_time);

  Context& context_;
  absl::flat_hash_map<Digest, std::vector<uint64_t>> claimed_;  // With those who wait for each.
  std::map<uint64_t, Waiter> waiters_;
  uint64_t last_waiter_ = 0;
};

}  // namespace poolkv::owner
