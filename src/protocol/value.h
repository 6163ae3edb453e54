#pragma once

#include <algorithm>
#include <array>
#include <span>

#include "base/checksum.h"
#include "base/digest.h"
#include "base/ids.h"
#include "protocol/namespaces.h"
#include "protocol/reuse.h"

namespace poolkv::protocol {

inline constexpr size_t kMaxReplicas = 4;

// The owners of a value's saved copies: R incarnations, then zeros.
using Holders = std::array<Incarnation, kMaxReplicas>;

// Stands in a record for a holder that has disowned its copy. It counts as a fenced incarnation, so
// the value is short of a copy until a repair takes that place.
inline constexpr Incarnation kVacancy{UINT32_MAX};

inline std::span<const Incarnation> named(const Holders& holders) {
  return {holders.begin(), std::ranges::find(holders, Incarnation{})};
}

inline bool names(const Holders& holders, Incarnation owner) {
  return std::ranges::count(named(holders), owner) > 0;
}

// For one that they name.
inline size_t place_of(const Holders& holders, Incarnation holder) {
  return static_cast<size_t>(std::ranges::find(holders, holder) - holders.begin());
}

// The two owners that a reader should fetch a value from: the second if the first fails it. For a
// hot value they may themselves be still receiving. Either may be zero.
using Sources = std::array<Incarnation, 2>;

// All that is needed to ask for a value's bytes and to believe them.
struct Value {
  Digest key;
  WriteId id;
  uint32_t size = 0;
  Checksum checksum;

  // It is from before format 12, and master::CrcMigration has yet to reach it.
  bool lacks_second_crc() const { return checksum.lacks_ieee() && size > 0; }

  bool operator==(const Value&) const = default;
};

// What a shard keeps for a key.
struct Record {
  Value value;
  Holders holders{};
  bool pinned = false;
  Since<Format::k11, NamespaceGeneration> generation;
  LastUse last_use{};  // Of the key's previous value, if that was evicted not long before.
};

static_assert(sizeof(Record) == 72, "batches of commands and answers copy many of these");

// Two of a value's holders, for readers that take turns. A long restore draws on all the holders,
// but blocks that were saved together share a link.
inline Sources holders_in_turn(const Holders& holders, WriteId value, size_t turn) {
  constexpr uint64_t kPutsInAStretch = 8;
  const size_t count = std::max<size_t>(named(holders).size(), 1);
  const size_t first = turn + value.sequence / kPutsInAStretch % count;
  return {holders[first % count], holders[(first + 1) % count]};
}

// A block's place in the chain that it was saved with. A hint for eviction.
struct ChainPosition {
  uint16_t index = 0;
  uint16_t length = 1;
};

enum class WriteOutcome : uint8_t {
  kApplied,
  kAlreadyThere,  // An `if_absent` put found a value, and its holders have verified their copies.
  kUnknown,       // Timed out, and may yet take effect.
  kShardReset,    // Its shard was restarted empty. It may have taken effect before that.
  // The rest did not and will not take effect.
  kPoolFull,
  kOverBudget,
  kTooLarge,
  kNoQuorum,
  kTooFewMachines,
  kNoRoomElsewhere,
  kHolderFenced,
  kTimedOut,
  kOverloaded,
  kBytesChanged,  // The slot no longer matched its checksum when it was to be copied.
  kKeyTaken,      // From a shard: it has left a value in place, whose copies it cannot vouch for.
  kUnverified,    // An `if_absent` put could neither verify the value that is there nor replace it.
  kOverPinQuota,
  kOutdated,     // From a shard: it or the writer has yet to hear of a change to the namespace.
  kNoNamespace,  // It was removed, and the fleet has too many to make it again.
  kNoRoomForPins,
};

constexpr auto later_values(WriteOutcome /*any*/) {
  return std::to_array<LaterValue<WriteOutcome>>(
      {{WriteOutcome::kOverPinQuota, Format::k11, WriteOutcome::kPoolFull},
       {WriteOutcome::kOutdated, Format::k12, WriteOutcome::kTimedOut},
       {WriteOutcome::kNoNamespace, Format::k12, WriteOutcome::kTimedOut},
       {WriteOutcome::kNoRoomForPins, Format::k13, WriteOutcome::kPoolFull}});
}

}  // namespace poolkv::protocol
