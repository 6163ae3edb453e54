// The state of a whole fleet, put together from what each master says of its own part.
#pragma once

#include "admin/session.h"

namespace poolkv::admin {

enum class MasterState : uint8_t { kLive, kCatchingUp, kUnreachable, kRetired, kForeign };

// What the masters have answered.
struct Survey {
  std::vector<protocol::MasterStatus> answers;
  // The masters on the operator's list that no answer knows of, and whose disks were not heard: by
  // name if an empty disk answered there, and otherwise by address.
  std::set<std::string> strangers;
  Refusals refusals;
};

using Fork =
    std::array<std::set<std::string>, 2>;  // The masters of each history, if there are two.

struct MasterSummary {
  protocol::MasterInfo info;
  MasterState state = MasterState::kUnreachable;
  uint32_t leads = 0;  // Shards.
  uint32_t replicas = 0;
  uint32_t votes = 0;  // Groups whose leaders count on it, whether or not it can be reached.
  bool leads_root = false;
  bool is_uncalled = false;  // An empty disk answers, and the fleet still has another of its name.
  bool is_needed_though_retired = false;
  bool disk_stalled = false;
  uint32_t unsound_votes = 0;  // Groups whose leaders cannot count on it now.
  uint32_t reach = 0;          // Owners whose links to it work both ways.
  uint32_t outdated = 0;       // Groups in which it has no leader, and lacks a change of members.
  uint32_t behind = 0;         // Likewise, but it lacks only writes that owners have seen.
  std::vector<std::string> objectors;       // See MasterStatus.
  std::string zone;                         // Known only while it answers.
  protocol::CredentialsStatus credentials;  // Likewise.
};

struct MirrorSummary {
  std::string name;
  std::string_view state;  // "serving", "resuming", "loading" or "leaving".
  Duration lag{};

  bool is_serving() const { return state == "serving"; }
};

struct FleetStatus {
  protocol::Settings settings;
  std::vector<MasterSummary> masters;
  std::vector<protocol::OwnerStatus> owners;
  std::vector<protocol::NamespaceStatus> namespaces;
  std::set<std::string> foreign_masters;  // Of another fleet. They count for nothing else here.
  std::set<std::string> masters_at_odds;  // Pairs that refuse each other's cluster ids.
  Refusals refusals;
  std::set<std::string> foreign_owners;
  std::set<std::string> joining_owners;  // Linked to a master, but of no fleet yet.
  std::set<std::string> bad_state_dirs;  // Those owners' reports list only their drives.
  bool root_has_leader = false;          // Without one, the owners' reports are empty.
  uint32_t lagging_shards = 0;           // Have yet to hear of the latest change of members.
  uint32_t leaderless_shards = 0;
  std::vector<GroupId> lost_groups;  // See Diagnosis.
  std::set<std::string> unheard;     // Likewise.
  std::vector<protocol::RollCall> roll_calls;
  Fork fork;
  protocol::FleetId fleet{};       // Zero until the root has first had a leader.
  Format format{};                 // The newest that any master has.
  bool has_doubted_group = false;  // In which every log that answers lacks what has been seen.
  uint64_t values = 0;             // These five leave the leaderless shards out.
  uint64_t under_replicated = 0;
  uint64_t in_one_zone = 0;
  uint64_t lacking_second_crc = 0;
  std::map<GroupId, std::vector<MirrorSummary>> mirrors;  // Of each shard that has a leader.
  std::map<GroupId, uint64_t> latest_events;              // Each group's sequence number.
  // No incarnation that was fenced by this version of the root can still serve any key.
  LogIndex fences_hold_through{};
  LogIndex clears_hold_through{};  // Nor can any host serve what was cleared by this one.
  // How many more masters may fail, whichever they are, before some group stops.
  uint32_t spare_masters = 0;

  bool is_complete() const {
    return root_has_leader && leaderless_shards == 0 && lagging_shards == 0;
  }

  // Whether it has been removed, but may still have a serving lease.
  bool is_being_removed(const protocol::Member& owner) const {
    return owner.state == protocol::OwnerState::kRemoved && owner.changed_at > fences_hold_through;
  }
  // As the operator is told it: "removed" only once the fence holds.
  std::string_view state_of(const protocol::Member& owner) const;

  // Those of the masters that answer and of the present owners, by name. Empty without TLS.
  std::multimap<std::string, protocol::CredentialsStatus> credentials() const;

  // What an operator should look into, in sentences. None means healthy. Each owner must have
  // given proof of life, over a link that still stands, and no longer ago than `proof_within`.
  std::vector<std::string> problems(Duration proof_within = 1h) const;
  // Risks that may last, or be meant. The fleet is healthy despite them, so nothing waits for them.
  std::vector<std::string> warnings() const;
};

inline bool is_present(const protocol::OwnerStatus& owner) {
  return owner.member.state == protocol::OwnerState::kLive ||
         owner.member.state == protocol::OwnerState::kDraining;
}

std::string_view name_of(MasterState state);
std::string_view name_of(protocol::OwnerState state);
using protocol::name_of;

// That of the disk which has the master's name, or else of one that could take it. Null if none
// does.
const protocol::MasterStatus* answer_of(const std::vector<protocol::MasterStatus>& answers,
                                        const protocol::MasterInfo& master);

// How many of a group's sound voters it could lose and still have a majority.
uint32_t spare_voters(size_t voters, size_t sound_voters);
// Whether every group would have a master to spare, if all were well.
bool is_laid_out_for_failure(const protocol::Settings& settings, size_t masters);

FleetStatus combine(std::vector<protocol::MasterStatus> answers,
                    std::set<std::string> strangers = {});

// Waits for `patience` at most for a complete status, and then gives what it has. It fails only if
// no master has answered, or none but what may be a stray one.
Result<FleetStatus> fetch_status(const Access& access, Duration patience = 2s);
// What it is put together from, without the masters of other fleets.
Result<Survey> fetch_survey(const Access& access, Duration patience = 2s);

}  // namespace poolkv::admin
