// What masters tell each other outside their logs. Questions are repeated, so any may be lost.
#pragma once

#include <variant>

#include "master/core/quotas/usage_notes.h"

namespace poolkv::master {

// From the root's leader to every master, before it gives up the copies of an owner.
struct AskLastCopies {
  static constexpr Format kSince = Format::k13;

  uint64_t id = 0;
  Incarnation owner{};  // With the predecessors that it has yet to reclaim from.
  LogIndex version{};   // The root's. An older roster could count on an owner that is fenced.
};

// For the shards that the sender leads, and has counted.
struct LastCopies {
  static constexpr Format kSince = Format::k13;

  struct OfShard {
    GroupId shard{};
    uint64_t values = 0;
  };

  uint64_t id = 0;
  std::vector<OfShard> shards;
};

using MasterNote = std::variant<AskUsage, ShardsUsage, AskLastCopies, LastCopies>;

}  // namespace poolkv::master
