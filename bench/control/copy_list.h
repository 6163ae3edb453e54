#pragma once

#include <absl/container/flat_hash_map.h>

#include "owner/core/integrity/audit_plan.h"

namespace poolkv::bench::control {

// What a synthetic owner would have in its pool for one shard, by what it has been told.
class CopyList {
 public:
  using Kind = owner::AuditPlan::Kind;

  struct Copy {
    Digest key;
    uint64_t fingerprint = 0;
    Epoch grant{};
    Kind kind{};
  };

  void add_undecided(const protocol::Value& value) {
    copies_[value.id] = {.key = value.key, .kind = Kind::kUndecided};
  }
  void grant(const protocol::Record& record, Incarnation self, Epoch epoch) {
    const Kind kind = protocol::names(record.holders, self) ? Kind::kSaved : Kind::kCached;
    copies_[record.value.id] = {record.value.key, fingerprint_of(record), epoch, kind};
  }
  void erase(WriteId value) { copies_.erase(value); }

  Copy* find(WriteId value) {
    const auto found = copies_.find(value);
    return found != copies_.end() ? &found->second : nullptr;
  }

  // What its owner's heir would find in the table.
  std::vector<protocol::Claim> claims() const {
    std::vector<protocol::Claim> claims;
    for (const auto& [value, copy] : copies_) {
      if (copy.kind != Kind::kCached) {
        claims.push_back({copy.key, value});
      }
    }
    return claims;
  }

  std::vector<owner::AuditPlan::Item> items(Epoch epoch) const {
    std::vector<owner::AuditPlan::Item> items;
    for (const auto& [value, copy] : copies_) {
      items.push_back(
          {value, copy.kind, copy.grant == epoch, protocol::bucket_of(copy.key), copy.fingerprint});
    }
    return items;
  }

 private:
  absl::flat_hash_map<WriteId, Copy> copies_;
};

}  // namespace poolkv::bench::control
