// An operator's orders for groups that cannot elect a leader. No log can carry them, so each goes
// to every master. They have no answer: the tool repeats them until the status shows their effect.
// A master of another fleet ignores them.
#pragma once

#include "protocol/fleet.h"

namespace poolkv::protocol {

// A place in a group's log. Of two logs, the one that ends at the greater is the more up to date.
struct LogEnd {
  Term term{};
  LogIndex index{};

  friend auto operator<=>(const LogEnd&, const LogEnd&) = default;
};

// A log of this master that ends earlier is on a disk that has been replaced since.
struct LeastLog {
  MasterId master{};
  LogEnd end;
};

// One master's replica of a group, for telling why the group has no leader.
struct ReplicaStatus {
  GroupId group{};
  bool has_leader = false;
  bool is_intact = false;  // False if it began empty, and has yet to catch up.
  Term term{};
  LogEnd last;
  std::vector<MasterId> voters;
  std::vector<MasterId> next_voters;  // Once it has applied its whole log.
  std::vector<LeastLog> least_logs;
};

// These masters are gone for good, so the replicas that are recovering now need not hear from them.
struct Recover {
  FleetId fleet{};
  std::vector<MasterId> without;
};

// A group begins a new generation when it is reset. The generation is the high part of its terms,
// log indexes and event numbers, which therefore never go back.
enum class Generation : uint64_t {};
inline constexpr int kGenerationShift = 20;

constexpr uint64_t first_number_of(Generation generation) {
  return raw(generation) << kGenerationShift;
}

// Of a term. For an index, it is only a bound: no generation so far is later.
constexpr Generation generation_of(auto number) {
  return Generation{raw(number) >> kGenerationShift};
}

// These groups start again, empty. If the root is among them, so are all the shards, and the last
// three fields found a new fleet.
struct Reset {
  struct Group {
    GroupId id{};
    std::vector<MasterId> voters;
  };

  FleetId fleet{};
  Generation generation{};
  std::vector<Group> groups;
  Settings settings;
  std::vector<MasterInfo> masters;
  Incarnation newest{};  // The new fleet's incarnations come after this one.
};

}  // namespace poolkv::protocol
