// Quorum reads: when a shard's leader is late, an owner asks the shard's other voters. They need no
// lease, belong to no epoch, and change nothing at a master.
#pragma once

#include <variant>
#include <vector>

#include "base/format.h"
#include "consensus/recovery/membership_history.h"
#include "protocol/value.h"

namespace poolkv::protocol {

// One asking of some keys of one shard. Never reused by its owner.
enum class QuorumReadId : uint64_t {};

struct QuorumLookup {
  QuorumReadId id{};
  Incarnation owner{};
  GroupId shard{};
  Digest key;
  ChangeId
      change_id;  // The shard's newest that the owner knows. A replica that lacks it has no vote.
  Since<Format::k11, std::vector<Digest>> more_keys;
};

// A voter abstains for any beyond these.
inline constexpr size_t kMaxQuorumKeys = 256;

inline size_t count_keys(const QuorumLookup& lookup) {
  return 1 + lookup.more_keys->size();
}

// The replica cannot vouch for what it has applied.
struct Abstains {
  bool operator==(const Abstains&) const = default;
};

// The key has no value, and nobody can still be serving an earlier one.
struct Absent {
  bool operator==(const Absent&) const = default;
};

// The key has no value, but its last one may still be served somewhere. Never a not-found.
struct Ending {
  bool operator==(const Ending&) const = default;
};

// The key has this value, and nobody can still be serving an earlier one.
struct Present {
  Value value;
  Holders holders{};
  bool degraded = false;  // Some holder is silent or fenced.

  bool operator==(const Present&) const = default;
};

using Vote = std::variant<Abstains, Absent, Ending, Present>;

struct QuorumAnswer {
  QuorumReadId id{};
  MasterId master{};
  // Of the last entry that the replica has applied. Its current term would say nothing of its data.
  Term term{};
  // The shard's, as far as the replica has applied. Empty if it may not vote at all.
  std::vector<MasterId> voters;
  uint64_t runs = 0;  // Stands for the run that it knows of each of those.
  Vote vote;
  Since<Format::k11, std::vector<Vote>> more_votes;  // It abstains for those that are missing.
};

}  // namespace poolkv::protocol
