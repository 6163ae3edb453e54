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
    const Overloaded count_keys{
        [&](const protocol::Lookup& lookup) {
          count(link, !lookup.wants_grant ? kProbe : lookup.is_use ? kRead : kAudit, 1);
        },
        [&](const protocol::Put&) { count(link, kPut, 1); },
        [&](const protocol::PutRun& run) { count_run(link, kPut, run.blocks.size()); },
        [&](const protocol::Evict&) { count(link, kEviction, 1); },
        [&](const protocol::EvictRun& run) { count_run(link, kEviction, run.blocks.size()); },
        [&](const auto&) { count(link, kOther, 1); },
    };
    std::visit(count_keys, request);
  }

  void count(LinkId link, Kind kind, size_t keys) {
    requests[kind] += keys;
    if (keys > 0 && (kind == kProbe || kind == kRead || kind == kPut) &&
        !std::ranges::count(calling, link)) {
      calling.push_back(link);
    }
  }

  void count_run(LinkId link, Kind kind, size_t blocks) {
    count(link, kind, blocks);
    joined[kind] += blocks - 1;
  }

  void count_frame(LinkId link) {
    ++frames;
    call_frames += std::erase(calling, link);
  }

  uint64_t frames = 0;
  uint64_t call_frames = 0;     // Those that carry some of a worker's call, and not only upkeep.
  std::vector<LinkId> calling;  // Links whose next frames will.
  std::array<uint64_t, kKinds> requests{};  // To the shards' leaders.
  std::array<uint64_t, kKinds> joined{};    // Those of them that followed another in a run.
};

}  // namespace poolkv::owner
