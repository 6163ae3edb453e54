// Why groups cannot elect a leader, and what an operator can tell their masters.
#pragma once

#include "protocol/fleet.h"

namespace poolkv::protocol {

// A place in a group's log. Of two logs, the one that ends at the greater is the more up to date.
struct LogEnd {
  Term term{};
  LogIndex index{};

  friend auto operator<=>(const LogEnd&, const LogEnd&) = default;
};

// One master's replica of a group, for telling why the group has no leader.
struct ReplicaStatus {
  GroupId group{};
  bool has_leader = false;
  bool is_intact = false;  // False if it has no state, or one from before a reset.
  Term term{};
  LogEnd last;
  LogEnd applied;
  std::vector<MasterId> voters;
  std::vector<MasterId> next_voters;  // Once it has applied its whole log.
  bool is_outdated = false;  // It lacks a change of members that some owner or master has seen.
  bool is_behind = false;    // It lacks an entry that some owner has seen committed.
};

// Whom a master's roll call waits for, by name and in order: see consensus/recovery/roll_call.h.
struct Awaited {
  std::vector<std::string> masters;
  std::vector<std::string> owners;     // Not all need come.
  std::vector<std::string> objectors;  // Owners that have seen what no disk that answers has.

  friend auto operator<=>(const Awaited&, const Awaited&) = default;
};

struct RollCall {
  std::string master;
  Awaited awaited;
  bool can_be_excused = false;  // An order that names them would help, and may be advised.

  friend bool operator==(const RollCall&, const RollCall&) = default;
};

// The operator's word that these are gone for good. It is given on a master's own host.
struct RecoveryOrder {
  std::vector<std::string> masters;
  std::vector<std::string> owners;
};

// A group began a new generation when release 0.1 reset it. That is the high part of its terms,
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

// ---- Retired. They keep their places in ToMaster.

struct SeenMaster {
  MasterId id{};
  uint64_t known_runs = 0;
  std::vector<ReplicaStatus> groups;
};

struct Recover {
  std::vector<MasterId> without;
  std::vector<SeenMaster> seen;
};

struct Reset {
  struct Group {
    GroupId id{};
    std::vector<MasterId> voters;
  };

  Generation generation{};
  std::vector<Group> groups;
  std::vector<SeenMaster> seen;
  Settings settings;
  std::vector<MasterInfo> masters;
  std::vector<MasterId> retired;
  Incarnation newest{};  // The new fleet's incarnations come after this one.
  FleetId origin{};      // The owners of the lost fleet know the new one by this.
};

}  // namespace poolkv::protocol
