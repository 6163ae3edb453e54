// What the root group knows, and how owners join it.
#pragma once

#include <algorithm>
#include <array>
#include <cinttypes>
#include <cstdio>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/clock.h"
#include "base/digest.h"
#include "base/format.h"
#include "base/ids.h"
#include "consensus/recovery/commit_history.h"
#include "protocol/credentials.h"
#include "protocol/disk.h"
#include "protocol/quotas.h"
#include "protocol/reclaim.h"
#include "protocol/reuse.h"

namespace poolkv::protocol {

// Fixed when the masters' disks are formatted.
struct Settings {
  uint8_t replicas = 2;        // R: copies of each value.
  uint8_t shard_replicas = 0;  // Zero for the default: see `voters_of_a_shard`.
  uint16_t shards = 48;
  uint32_t max_value_bytes = 64 * kMiB;
  DigestSecret secret{};  // Drawn by the root's first leader.
  // Lets seven masters or more share out the keys' memory and the log's writes; that gain was not
  // measured. Off, since three masters of seven could then take values with them. Turn it on if no
  // master can hold every shard, and the values can be computed again. See
  // journal/bugs/16-three-of-seven.md.
  bool accepts_loss_by_a_minority = false;
};

inline constexpr uint16_t kMaxShards = 1024;
inline constexpr uint64_t kMaxValueBytes = kGiB;
inline constexpr size_t kUsualVoters = 5;

// The fewest voters that keep their majority, whichever minority of the masters fails.
constexpr size_t voters_to_outlive_a_minority(size_t masters) {
  return masters % 2 == 0 && masters > 0 ? masters - 1 : masters;
}

// Groups grow with the fleet, unless its operator has accepted what it risks if they do not.
constexpr size_t voters_of_a_shard(const Settings& settings, size_t masters) {
  const size_t asked = settings.shard_replicas > 0 ? settings.shard_replicas : kUsualVoters;
  const size_t least =
      settings.accepts_loss_by_a_minority ? 0 : voters_to_outlive_a_minority(masters);
  return std::min(masters, std::max(asked, least));
}

// Tells a fleet from one that was founded later at the same addresses. Zero until it is known.
enum class FleetId : uint64_t {};

// Sixteen hexadecimal digits.
inline std::string name_of(FleetId fleet) {
  std::array<char, 17> digits{};
  std::snprintf(digits.data(), digits.size(), "%016" PRIx64, raw(fleet));
  return digits.data();
}

inline FleetId fleet_id(const Settings& settings) {
  return FleetId{settings.secret == DigestSecret{} ? 0 : digest_of("", settings.secret).low};
}

enum class OwnerState : uint8_t {
  kLive,
  kDraining,  // Serves what it has while its values move away.
  kSilent,    // May come back with all its copies.
  kRemoved,   // Fenced by an operator.
};

// Drawn by each run of an owner, and shown only to the masters. Every owner sees the nonce that is
// made from it, but none can find the secret, and so none can pass for another.
using RunSecret = DigestSecret;

inline uint64_t nonce_of(std::string_view name, const RunSecret& secret) {
  return digest_of(name, secret).low;
}

inline constexpr size_t kMostCards = 16;

// What an owner says of itself when it registers.
struct OwnerIdentity {
  std::string name;
  std::string machine;  // Owners on one machine never count as two copies.
  std::string address;  // Where other owners reach it.
  uint64_t pool_bytes = 0;
  uint64_t nonce = 0;  // Tells this run of the process from any other: see `nonce_of`.
  HintSince<Format::k11, std::string> zone;    // See zones.h. It may be empty.
  HintSince<Format::k11, bool> is_cache_only;  // It holds no saved copies.
  // The same for all processes of one boot. By that the root corrects a `machine` that no operator
  // has named: see master/core/membership/machines.h.
  HintSince<Format::k13, uint64_t> kernel;
  HintSince<Format::k13, bool> is_machine_named;
  // Each card's "IP:PORT" for values, or the name of one that had no address. It may be empty.
  HintSince<Format::k13, std::vector<std::string>> cards;
};

// The root keeps every identity for good, and tells it to all.
inline constexpr size_t kMaxMachineBytes = 255;
inline constexpr size_t kMaxIdentityBytes = 4 * kKiB;

// Only the synthetic owners of `poolkv-bench control` have none. Other owners leave them alone.
inline bool has_data_port(const OwnerIdentity& identity) {
  return !identity.address.empty();
}

// The latest incarnation of one owner. All its earlier ones are fenced.
struct Member {
  OwnerIdentity identity;
  Incarnation incarnation{};
  OwnerState state = OwnerState::kLive;
  bool leaving = false;  // Asked to drain; remembered through a silence.
  LogIndex changed_at{};
  HintSince<Format::k11, KeptPool> pool;
};

// To those who place copies, an owner that holds none is one that is always draining.
inline OwnerState state_as_holder(const Member& member) {
  const bool is_unwilling = member.state == OwnerState::kLive && *member.identity.is_cache_only;
  return is_unwilling ? OwnerState::kDraining : member.state;
}

inline bool takes_copies(const Member& member) {
  return state_as_holder(member) == OwnerState::kLive;
}

inline bool is_reclaiming(const Member& member) {
  return !member.pool->awaited.empty() && member.state != OwnerState::kRemoved;
}

struct MasterInfo {
  MasterId id{};  // The disk that has the name now.
  std::string name;
  std::string address;
  bool leaving = false;  // Its replicas are moving to the others.

  friend bool operator==(const MasterInfo&, const MasterInfo&) = default;
};

struct OwnerReport {
  Incarnation incarnation{};
  uint64_t saved_bytes = 0;
  uint64_t pinned_bytes = 0;
  uint64_t cached_bytes = 0;
  uint64_t passing_bytes = 0;  // Reserved, undecided, being evicted, or ended but still leased.
  uint64_t puts = 0;           // These count from the start of the incarnation.
  uint64_t saved_puts = 0;     // The rest are refused, undecided, or of unknown outcome.
  uint64_t refused_puts = 0;
  uint64_t local_hits = 0;
  uint64_t remote_hits = 0;
  uint64_t misses = 0;
  uint64_t quorum_reads = 0;     // Keys that a quorum answered, since their leader was late.
  uint64_t capped_pulls = 0;     // Declined, since too many readers came by quorum reads.
  uint64_t unsettled_stops = 0;  // Prefixes that ended at a key whose old value was being revoked.
  uint64_t evictions = 0;
  uint64_t moved_bytes = 0;
  uint64_t waits_for_room = 0;
  uint64_t scrubbed_bytes = 0;
  uint64_t damaged_copies = 0;
  uint64_t disowned_copies = 0;
  uint32_t workers = 0;
  uint32_t oldest_lease_pid = 0;
  uint32_t oldest_lease_seconds = 0;
  bool leaving = false;   // It takes no new copies, by its own wish or because it has been told.
  bool is_spent = false;  // It is leaving, and no record names it, nor any write that is undecided.
  std::vector<GroupId> unleased_shards;        // Its workers can neither get nor put their keys.
  std::vector<Incarnation> unreachable_peers;  // Of the few that it probes.
  HintSince<Format::k11, Duration> backlog;
  HintSince<Format::k11, Format> fleet_format;  // As far as it has heard.
  HintSince<Format::k11, PoolReport> pool;
  HintSince<Format::k11, uint64_t> reclaimed_copies;
  HintSince<Format::k11, uint64_t> unreclaimed_copies;  // Inherited, and yet to be decided.
  HintSince<Format::k11, bool> awaits_order;            // To reclaim its disk.
  HintSince<Format::k11, DiskReport> disk;
  HintSince<Format::k13, CredentialsStatus> credentials;
  HintSince<Format::k13, FleetId> foreign_disk;  // The other fleet whose disk it leaves unused.
  HintSince<Format::k13, uint64_t> awaited_pin_bytes;  // Beside `pinned_bytes`: see PinRoom.
  // Workers' requests to match or read, and those of them that waited for a master's answer.
  HintSince<Format::k13, uint64_t> reads;
  HintSince<Format::k13, uint64_t> reads_by_masters;
  HintSince<Format::k13, std::vector<uint8_t>> dead_cards;  // Places in its identity's `cards`.
};

inline std::vector<std::string> dead_cards(const OwnerIdentity& identity,
                                           const OwnerReport& report) {
  std::vector<std::string> dead;
  for (const uint8_t place : *report.dead_cards) {
    if (place < identity.cards->size()) {
      dead.push_back((*identity.cards)[place]);
    }
  }
  return dead;
}

// Owner to the root's leader, at every renewal. Answered with a FleetUpdate, though in a large
// fleet only now and then, unless there is news.
struct Heartbeat {
  // While the `state_dir` works, this passes a namespace's clear only once that has synced it.
  LogIndex known_version{};
  OwnerReport report;  // Its incarnation is zero until the owner has registered.
  ReuseCounts reuse;
  Time echo;  // The stamp of the latest FleetUpdate, which proves that the owner ran after that.
  HintSince<Format::k11, std::vector<NamespaceReads>> reads;
};

// Takes effect only if `replaces` is still the name's latest incarnation, so a late message from a
// dead process cannot fence its successor. From that incarnation's own run, it only tells what
// an older format left out.
struct Register {
  OwnerIdentity identity;
  Incarnation replaces{};
  HintSince<Format::k11, PoolId> pool;
  HintSince<Format::k13, bool> has_no_disk;
  // A keeper that this run has not asked may still hold the pool of `replaces`.
  HintSince<Format::k13, bool> may_leave_pool;
};

// The predecessor's disk or pool may have last copies, which this run would not reclaim. It may ask
// again.
struct RegisterRefused {
  static constexpr Format kSince = Format::k13;

  std::string reason;
};

struct FleetUpdate {
  LogIndex version{};
  Settings settings;
  std::vector<Member> changed;  // Since the heartbeat's version.
  RetentionPlan retention;
  Time stamp;                                             // On the leader's clock; only echoed.
  TermSpan term_span;                                     // Only for a member.
  Since<Format::k11, Format> format;                      // The fleet's.
  Since<Format::k11, std::vector<Namespace>> namespaces;  // Those that have changed, too.
  HintSince<Format::k11, QuotaPlan> quotas;
  HintSince<Format::k13, std::vector<FleetId>> erased_fleets;  // All, if the version is news.
  HintSince<Format::k13, PinAllowance> pin_allowance;
};

// From a master that has lost touch with the root's leader to an owner, which passes it on to that
// leader, and brings the answer back.
struct AskRelayedRoster {
  LogIndex known_version{};
  LinkId asker{};  // The owner's link to that master; only echoed.
};

// The members, for masters' eyes: see master/core/membership/relayed_roster.h.
struct SealedRelayedRoster {
  LinkId asker{};
  Bytes bytes;
  Digest tag;
};

}  // namespace poolkv::protocol
