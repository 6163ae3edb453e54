// Between the poolkv tool and a master.
#pragma once

#include "protocol/fleet.h"
#include "protocol/mirror_feed.h"
#include "protocol/recovery.h"
#include "protocol/upgrade.h"
#include "protocol/value.h"

namespace poolkv::protocol {

// Answered with a MasterStatus. Each master speaks for the groups that it leads, so the fleet's
// status is the sum of their answers.
struct AskStatus {};

// How many events a group has had.
struct EventCount {
  GroupId group{};
  uint64_t events = 0;
};

// From now on, send every Event that this master applies. Answered with those after `seen` that it
// still has, and then with an EventCount for each of its groups.
struct Subscribe {
  std::vector<EventCount> seen;
};

enum class Action : uint8_t {
  kDrainOwner,
  kRemoveOwner,
  kAddMaster,
  kRemoveMaster,   // Moves its shards away. It stays reachable meanwhile.
  kForgetMaster,   // Once it has no shards left, or is gone for good.
  kFinishUpgrade,  // Raises the fleet's format to the newest, if every node speaks that.
  kClearNamespace,
  kRemoveNamespace,  // Clears it, and frees its id.
  kSetQuotas,
  kReclaimDisks,  // The masters are not on backups, so the present heirs may trust their disks.
  kEraseDisks,    // A former fleet is gone for good, so owners may empty its disks and use them.
};

constexpr auto later_values(Action /*any*/) {
  return std::to_array<LaterValue<Action>>({{Action::kFinishUpgrade, Format::k11},
                                            {Action::kClearNamespace, Format::k11},
                                            {Action::kRemoveNamespace, Format::k11},
                                            {Action::kSetQuotas, Format::k11},
                                            {Action::kReclaimDisks, Format::k11},
                                            {Action::kEraseDisks, Format::k13}});
}

// To the root's leader. Answered with an OrderResult once it is committed.
struct Order {
  Action action{};
  std::string name;
  std::string address;  // Of a new master.
  uint64_t nonce = 0;   // If it is not zero, a second copy does nothing, and is answered alike.
  Since<Format::k11, QuotaChange> quota_change;
  // The root's version before the first copy was sent. An order that was given up may arrive after
  // its repetition, so none takes effect once a later one for its name has been decided.
  HintSince<Format::k12, LogIndex> given_at;
  HintSince<Format::k12, Time> status_told_at;   // Of the receiver's latest: see kFinishHoldsFor.
  HintSince<Format::k13, bool> is_forced;        // Despite last copies, or absent witnesses.
  HintSince<Format::k13, FleetId> former_fleet;  // Whose disks are to be erased.
};

inline constexpr std::string_view kOrderOvertaken = "a later order has overtaken this one";

struct OrderResult {
  uint64_t nonce = 0;
  std::string error;                         // Empty on success.
  HintSince<Format::k11, LogIndex> version;  // The root's, with the order carried out.
};

struct ShardStatus {
  GroupId shard{};
  Term term{};
  uint64_t values = 0;
  uint64_t under_replicated = 0;  // Those of them that have a holder that is fenced or silent.
  LogIndex roster_version{};      // How much it has heard of the root's state.
  std::vector<MasterId> voters;
  std::vector<MasterId> sound_voters;  // Those of them that keep up, on disks that work.
  uint64_t events = 0;                 // The sequence number of its latest Event.
  // No incarnation that was fenced by this version of the root can still serve its keys.
  LogIndex fences_hold_through{};
  HintSince<Format::k11, Format> format;  // The fleet's, as far as it has reached this shard's log.
  HintSince<Format::k11, uint64_t> in_one_zone;  // Values with several copies, all in one zone.
  HintSince<Format::k11, LogIndex> clears_hold_through;  // See Renewed.
  HintSince<Format::k13, uint64_t> lacking_second_crc;   // Values from before format 12.
  HintSince<Format::k13, std::vector<MirrorStatus>> mirrors;
};

struct OwnerStatus {
  Member member;
  OwnerReport report;   // Known to the root's leader only.
  uint64_t copies = 0;  // Named by the records of the shards that this master leads.
  // How long ago the root's leader had proof that this very incarnation ran.
  Duration since_proof_of_life = Duration::max();
};

// An owner that has a link to a master, and is not served by it.
struct StrayOwner {
  std::string name;
  bool is_foreign = false;  // Of another fleet. Otherwise it has yet to join one.

  friend bool operator==(const StrayOwner&, const StrayOwner&) = default;
};

// The latest list of the masters that any owner has told a master of.
struct Hearsay {
  LogIndex version{};  // Of the root's state.
  std::vector<MasterInfo> masters;
};

// The owners that are in touch with a master now, and which disks they hear.
struct Witnesses {
  struct Heard {
    MasterId disk{};
    std::string owner;  // One of those that hear it.
  };

  std::vector<std::string> owners;
  std::vector<Heard> heard;
  std::vector<std::string> orphaned;  // Unused. Only release 0.1 fills it.
};

// Of a master that stays while it is needed.
struct StopIntent {
  bool is_asked = false;
  bool is_imminent = false;  // The others must not count on it.
};

struct MasterStatus {
  std::string name;
  MasterId id{};
  bool caught_up = false;
  bool leads_root = false;
  std::vector<MasterId> root_voters;
  uint32_t replicas = 0;  // Shards that it has a replica of.
  LogIndex version{};     // Of the root's state, which the next three come from.
  Settings settings;      // Without the secret.
  std::vector<MasterInfo> masters;
  std::vector<OwnerStatus> owners;
  std::vector<ShardStatus> shards;          // Those that it leads, sure of its place.
  std::vector<MasterId> sound_root_voters;  // If it leads the root.
  bool disk_stalled = false;
  FleetId fleet{};
  uint32_t reach = 0;  // Owners whose links to it work both ways.
  std::vector<StrayOwner> strays;
  std::vector<MasterId> retired;  // The disks that it knows to have been succeeded.
  uint64_t known_runs = 0;        // Unused. Only release 0.1 sets it.
  std::vector<ReplicaStatus> groups;
  std::vector<std::vector<MasterId>> shard_map;  // Where each group's voters should be.
  FleetId origin{};                              // See CheckInReply.
  Hearsay hearsay;                               // Blank unless it is later than `version`.
  uint32_t former_masters = 0;                   // How many have been removed.
  Incarnation newest{};                          // Unused too.
  Witnesses witnesses;
  // The masters of another fleet that has lately taken this one's address for one of its own.
  std::vector<std::string> claimants;
  // The owners that have seen what it lacks, in groups that it leads or that have stopped.
  std::vector<std::string> objectors;
  uint64_t root_events = 0;  // The sequence number of the root's latest Event, at `version`.
  HintSince<Format::k11, FormatStatus> formats;
  HintSince<Format::k11, RollCall> roll_call;
  // The linked masters that have another history of some group.
  HintSince<Format::k11, std::vector<std::string>> rivals;
  HintSince<Format::k11, std::string> zone;
  HintSince<Format::k11, std::vector<NamespaceStatus>> namespaces;  // By id.
  HintSince<Format::k12, StopIntent> stop;
  // The disks that it has links to. A former host may be among them, which no tool would ask.
  HintSince<Format::k12, std::vector<MasterId>> linked;
  HintSince<Format::k12, bool> has_lost_groups;  // By its own census.
  HintSince<Format::k13, CredentialsStatus> credentials;
};

enum class EventKind : uint8_t {
  kEviction,
  kLoss,
  kFence,
  kRepair,
  kBadCopy,
  kReset,
  kDroppedCopy,  // A good one, for its room. See Evict::spares_others.
};

constexpr auto later_values(EventKind /*any*/) {
  return std::to_array<LaterValue<EventKind>>(
      {{EventKind::kDroppedCopy, Format::k12, EventKind::kBadCopy}});
}

// Every replica reports the same events in the same order.
struct Event {
  GroupId group{};
  LogIndex index{};
  uint64_t sequence = 0;  // Counts the group's events, from 1.
  EventKind kind{};
  Value value;                // Not for a fence or a reset.
  Incarnation incarnation{};  // The one that was fenced, took the new copy, or gave one up.
  std::string owner;          // Its name, if known.
};

}  // namespace poolkv::protocol
