// Distinct ids have distinct types.
#pragma once

#include <cstdint>
#include <type_traits>
#include <utility>

namespace poolkv {

enum class MasterId : uint64_t {};     // A master's disk, across restarts. See master_id.h.
enum class GroupId : uint16_t {};      // A Raft group: the root, or a shard.
enum class Term : uint64_t {};         // A Raft term of one group.
enum class LogIndex : uint64_t {};     // A position in one group's log.
enum class Incarnation : uint32_t {};  // One run of one owner, unique in the fleet. Zero is none.
enum class Epoch : uint32_t {};        // One unbroken serving lease on one shard. Zero is none.
enum class LinkId : uint64_t {};       // One connection, never reused by its process. Zero is none.
enum class WorkerId : uint64_t {};     // One attached worker, never reused by its owner.
enum class SlotId : uint32_t {};       // A copy's place in its owner's tables. Reused, low first.

// The root group holds the members and the shard map. Shards are the groups from 1 up.
inline constexpr GroupId kRootGroup{0};

template <class Id>
  requires std::is_enum_v<Id>
constexpr auto raw(Id id) {
  return static_cast<std::underlying_type_t<Id>>(id);
}

template <class Id>
  requires std::is_enum_v<Id>
constexpr Id successor(Id id) {
  return static_cast<Id>(raw(id) + 1);
}

// One write, for all time. The id of a put also names its value: equal ids mean equal bytes.
struct WriteId {
  Incarnation writer{};
  uint64_t sequence = 0;

  friend auto operator<=>(const WriteId&, const WriteId&) = default;

  template <class Hash>
  friend Hash AbslHashValue(Hash hash, const WriteId& id) {
    return Hash::combine(std::move(hash), id.writer, id.sequence);
  }
};

}  // namespace poolkv
