#pragma once

#include <memory>

#include "master/core/by_owner.h"
#include "protocol/holdings.h"

namespace poolkv::master {

// The sums of the records that name each owner. They follow from the records, and are not saved.
class HoldingsTable {
 public:
  // Adds a record, or takes away one that was added.
  void toggle(const protocol::Record& record) {
    const uint64_t fingerprint = protocol::fingerprint_of(record);
    for (const Incarnation holder : protocol::named(record.holders)) {
      std::unique_ptr<protocol::HoldingSums>& sums = sums_[holder];
      if (!sums) {
        sums = std::make_unique<protocol::HoldingSums>();
      }
      (*sums)[protocol::bucket_of(record.value.key)] ^= fingerprint;
    }
  }

  // No record names it any more.
  void erase(Incarnation owner) { sums_.erase(owner); }

  protocol::HoldingSums of(Incarnation owner) const {
    const auto found = sums_.find(owner);
    return found != sums_.end() ? *found->second : protocol::HoldingSums{};
  }

  void prefetch(Incarnation owner, const Digest& key, int step) const {
    if (step == 0) {
      sums_.prefetch(owner);
    } else if (const auto found = step == 1 ? sums_.find(owner) : sums_.end();
               found != sums_.end()) {
      __builtin_prefetch(&(*found->second)[protocol::bucket_of(key)], /*rw=*/1);
    }
  }

 private:
  ByOwner<std::unique_ptr<protocol::HoldingSums>> sums_;  // Apart, so that the table stays cached.
};

}  // namespace poolkv::master
