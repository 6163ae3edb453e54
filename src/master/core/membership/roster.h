#pragma once

#include <optional>
#include <utility>
#include <vector>

#include "protocol/fleet.h"
#include "protocol/value.h"
#include "protocol/zones.h"

namespace poolkv::master {

// The root's members as one shard sees them. Each shard copies it into its own log, so that every
// replica checks a commit against the same fences.
struct Roster {
  enum class Pool : uint8_t { kNotKept, kKept, kAwaitsSuccessor };

  struct Entry {
    Incarnation incarnation{};
    protocol::OwnerState state{};
    uint32_t machine = 0;  // A hash of its name.
    Since<Format::k11, protocol::ZoneId> zone;
    Since<Format::k11, Pool> pool;
  };

  // A fenced incarnation whose copies its heir may yet reclaim.
  struct Awaited {
    Incarnation incarnation{};
    Incarnation heir{};

    friend bool operator==(const Awaited&, const Awaited&) = default;
  };

  // Any fenced incarnation between two may be a run of the heir's crash loop, and so is awaited.
  struct Unlisted {
    Incarnation after{};
    Incarnation before{};
    Incarnation heir{};

    bool may_have(Incarnation run) const { return after < run && run < before; }
    friend bool operator==(const Unlisted&, const Unlisted&) = default;
  };

  struct Namespace {
    LogIndex cleared_at{};  // When this rises, the shard clears it.
    uint32_t removals = 0;
    Since<Format::k12, bool> has_pin_quota;

    friend bool operator==(const Namespace&, const Namespace&) = default;
  };

  LogIndex version{};          // In the root's log.
  Incarnation newest{};        // Later ones are not known here yet, and so are not fenced.
  std::vector<Entry> entries;  // Those that are not fenced, in order.
  // The fleet's. The entry that brings a later one is the shard's first in that format.
  Since<Format::k11, Format> format;
  Since<Format::k11, protocol::ZoneId> oversized_zone;
  Since<Format::k11, std::vector<Awaited>> awaited;       // In order.
  Since<Format::k11, std::vector<Namespace>> namespaces;  // By id, up to the last that was cleared.
  Since<Format::k12, std::vector<Unlisted>> unlisted;

  // Of two rosters of one version, the one that leaves out fewer newcomers is the later.
  using Rank = std::pair<LogIndex, Incarnation>;
  Rank rank() const { return {version, newest}; }
  void leave_out_after(Incarnation last);
  Namespace namespace_with(protocol::NamespaceId id) const;
  bool clears_since(const Roster& earlier, protocol::NamespaceId id) const;

  const Entry* find(Incarnation owner) const;
  void prefetch(Incarnation owner) const;
  bool is_fenced(Incarnation owner) const;  // So is a vacancy.
  bool is_away(Incarnation owner) const;    // Fenced or silent.
  bool is_gone(Incarnation owner) const;    // Fenced, and not awaited.
  bool is_draining(Incarnation owner) const;
  // Of its values only the pinned ones move. The others await its successor, on its disk.
  bool is_shutting_down(Incarnation owner) const;
  std::optional<Incarnation> heir_of(Incarnation owner) const;
  std::optional<Incarnation> predecessor_of(Incarnation heir) const;  // One that is still awaited.
  // The owner whose pool has the holder's copies: itself, or its heir. Null if there is none.
  const Entry* keeper_of(Incarnation holder) const;
  // Whether that one is live, or has copies that outlast its absence.
  bool keeps_its_copies(Incarnation holder) const;
  // For how long a holder may be away before its copies are made again elsewhere.
  Duration patience_with(Incarnation holder) const;

  // A reader that is cut off from the root may not know of a fence, so it is told of a vacancy.
  void hide_fenced(std::span<Incarnation> owners) const;

  // The machines on which the value can be read now. `stranded` is sorted, and names the owners
  // that are cut off or whose disks do not read, which only a shard's leader knows.
  size_t usable_copies(const protocol::Holders& holders,
                       std::span<const Incarnation> stranded = {}) const;
  // Whether an earlier holder is on this one's machine. Only owners whose machines have got new
  // names come to that.
  bool is_doubled(const protocol::Holders& holders, Incarnation holder) const;
  bool has_other_machines_than(const Roster& earlier) const;  // For some owner that is in both.
  bool is_degraded(const protocol::Holders& holders) const;   // Not every copy is usable.
  bool is_lost(const protocol::Holders& holders) const;       // Every holder is gone.
  // Whether it is among them, and every other is gone.
  bool is_last_holder(const protocol::Holders& holders, Incarnation holder) const;
  // Whether `owner` in the place of `replaces` would leave the holders on distinct machines.
  bool can_replace(const protocol::Holders& holders, Incarnation replaces, Incarnation owner) const;
  // The holder whose copy `heir` has inherited.
  std::optional<Incarnation> place_of_heir(const protocol::Holders& holders,
                                           Incarnation heir) const;
};

}  // namespace poolkv::master
