#pragma once

#include <utility>
#include <vector>

#include "protocol/fleet.h"
#include "protocol/value.h"
#include "protocol/zones.h"

namespace poolkv::master {

// The root's members as one shard sees them. Each shard copies it into its own log, so that every
// replica checks a commit against the same fences.
struct Roster {
  struct Entry {
    Incarnation incarnation{};
    protocol::OwnerState state{};
    uint32_t machine = 0;  // A hash of its name.
    Since<Format::k11, protocol::ZoneId> zone;
  };

  LogIndex version{};          // In the root's log.
  Incarnation newest{};        // Later ones are not known here yet, and so are not fenced.
  std::vector<Entry> entries;  // Those that are not fenced, in order.
  // The fleet's. The entry that brings a later one is the shard's first in that format.
  Since<Format::k11, Format> format;
  Since<Format::k11, protocol::ZoneId> oversized_zone;

  // Of two rosters of one version, the one that leaves out fewer newcomers is the later.
  using Rank = std::pair<LogIndex, Incarnation>;
  Rank rank() const { return {version, newest}; }
  void leave_out_after(Incarnation last);

  const Entry* find(Incarnation owner) const;
  void prefetch(Incarnation owner) const;
  bool is_fenced(Incarnation owner) const;  // So is a vacancy.
  bool is_away(Incarnation owner) const;    // Fenced or silent.

  // A reader that is cut off from the root may not know of a fence, so it is told of a vacancy.
  void hide_fenced(std::span<Incarnation> owners) const;

  bool is_degraded(const protocol::Holders& holders) const;  // Some holder is away.
  bool is_lost(const protocol::Holders& holders) const;      // Every holder is fenced.
  // Whether `owner` in the place of `replaces` would leave the holders on distinct machines.
  bool can_replace(const protocol::Holders& holders, Incarnation replaces, Incarnation owner) const;
};

}  // namespace poolkv::master
