#pragma once

#include <array>

#include "base/overloaded.h"
#include "protocol/shard.h"

namespace poolkv::owner {

// Counts what an owner sends to the masters, whose cost it is.
struct MasterTraffic {
  // A probe is a lookup that wants no bytes, and an audit one that checks the owner's own copy.
  enum Kind : uint8_t { kProbe, kRead, kAudit, kPut, kEviction, kOther, kKinds };
  static constexpr std::array<const char*, kKinds> kNames{"probe", "read",     "audit",
                                                          "put",   "eviction", "other"};

  void count(const decltype(protocol::ShardRequest::body)& request) {
    const Overloaded kind_of{
        [](const protocol::Lookup& lookup) {
          return !lookup.wants_grant ? kProbe : lookup.is_use ? kRead : kAudit;
        },
        [](const protocol::Put&) { return kPut; },
        [](const protocol::Evict&) { return kEviction; },
        [](const auto&) { return kOther; },
    };
    ++requests[std::visit(kind_of, request)];
  }

  uint64_t frames = 0;
  std::array<uint64_t, kKinds> requests{};  // To the shards' leaders.
};

}  // namespace poolkv::owner
