#pragma once

#include <absl/container/flat_hash_map.h>

#include "bench/control/key_ledger.h"
#include "owner/core/local_state.h"

namespace poolkv::bench::control {

// A new epoch voids an owner's grants in that shard, so it looks up again all that it holds there.
// This finds those keys for a synthetic owner, which keeps no list of its copies.
class AuditLap {
 public:
  AuditLap(const KeyLedger& ledger, const owner::LocalState& state)
      : ledger_(ledger), state_(state) {}

  void add_held_copies(GroupId shard) {
    for (auto& [other, stale] : stale_) {
      stale.first = std::max(stale.first, next_);
    }
    next_ = 0;
    end_ = ledger_.end();
    stale_[shard] = {next_, end_};
  }
  void add_cached_copy(uint64_t key) { cached_.push_back(key); }

  std::optional<uint64_t> take() {
    for (next_ = std::max(next_, ledger_.first()); next_ < end_;) {
      if (const uint64_t key = next_++; is_held(key) && is_stale(key)) {
        return key;
      }
    }
    stale_.clear();
    if (cached_.empty()) {
      return std::nullopt;
    }
    const uint64_t key = cached_.back();
    cached_.pop_back();
    return key;
  }

 private:
  struct Keys {
    uint64_t first = 0;
    uint64_t end = 0;
  };

  bool is_held(uint64_t key) const { return ledger_.is_held_by(key, state_.self); }
  bool is_stale(uint64_t key) {
    const Keys stale = stale_[state_.shard_of(ledger_.digest(key))];
    return key >= stale.first && key < stale.end;
  }

  const KeyLedger& ledger_;
  const owner::LocalState& state_;
  absl::flat_hash_map<GroupId, Keys> stale_;
  uint64_t next_ = 0;
  uint64_t end_ = 0;
  std::vector<uint64_t> cached_;
};

}  // namespace poolkv::bench::control
