#pragma once

#include <algorithm>
#include <array>
#include <vector>

#include "base/overloaded.h"
#include "protocol/shard.h"

namespace poolkv::owner {

// Counts what an owner sends to the masters, whose cost it is.
struct MasterTraffic {
  // A probe is a lookup that wants no bytes, and an audit one that checks the owner's own copy.
  enum Kind : uint8_t { kProbe, kRead, kAudit, kPut, kEviction, kOther, kKinds };
  static constexpr std::array<const char*, kKinds> kNames{"probe", "read",     "audit",
                                                          "put",   "eviction", "other"};

  void count(LinkId link, const decltype(protocol::ShardRequest::body)& request) {
    const Overloaded kind_of{
        [](const protocol::Lookup& lookup) {
          return !lookup.wants_grant ? kProbe : lookup.is_use ? kRead : kAudit;
        },
        [](const protocol::Put&) { return kPut; },
        [](const protocol::Evict&) { return kEviction; },
        [](const auto&) { return kOther; },
    };
    count(link, std::visit(kind_of, request), 1);
  }

  void count(LinkId link, Kind kind, size_t keys) {
    requests[kind] += keys;
    if (keys > 0 && (kind == kProbe || kind == kRead || kind == kPut) &&
        !std::ranges::count(calling, link)) {
      calling.push_back(link);
    }
  }

  void count_frame(LinkId link) {
    ++frames;
    call_frames += std::erase(calling, link);
  }

  uint64_t frames = 0;
  uint64_t call_frames = 0;     // Those that carry some of a worker's call, and not only upkeep.
  std::vector<LinkId> calling;  // Links whose next frames will.
  std::array<uint64_t, kKinds> requests{};  // To the shards' leaders.
};

}  // namespace poolkv::owner
