// One message asks a master about all of a chain's keys in the shards that it leads. The answers
// bring no grant, so they belong to no epoch.
#pragma once

#include "base/format.h"
#include "protocol/quorum.h"

namespace poolkv::protocol {

// Never reused by its owner.
enum class ChainId : uint64_t {};

// So that an answer is a small part of a frame, and keeps no renewal waiting.
inline constexpr size_t kMaxChainKeys = 1024;

// Each key counts as a use.
struct ProbeChain {
  static constexpr Format kSince = Format::k11;

  ChainId id{};
  Incarnation owner{};
  uint16_t shards = 0;  // The fleet's, from which each key's follows.
  std::vector<Digest> keys;
};

// By position: Present or Absent, as a Lookup would have been answered at once. Where it would have
// had to wait, the master abstains. There are none if the master is overloaded.
struct ChainProbed {
  static constexpr Format kSince = Format::k11;

  ChainId id{};
  std::vector<Vote> answers;
};

}  // namespace poolkv::protocol
