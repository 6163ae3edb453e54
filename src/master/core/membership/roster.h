#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "protocol/fleet.h"
#include "protocol/value.h"

namespace poolkv::master {

// The root's members as one shard sees them. Each shard copies it into its own log, so that every
// replica checks a commit against the same fences.
struct Roster {
  struct Entry {
    Incarnation incarnation{};
    protocol::OwnerState state{};
    uint32_t machine = 0;  // A hash of its name.
    bool moving = false;   // Both as in its Member.
    bool overdue = false;
  };

  // A fenced incarnation whose copies may come back from the disk of a later one.
  struct Awaited {
    Incarnation incarnation{};
    Incarnation heir{};
  };

  LogIndex version{};            // In the root's log.
  Incarnation newest{};          // Later ones are not known here yet, and so are not fenced.
  std::vector<Entry> entries;    // Those that are not fenced, in order.
  std::vector<Awaited> awaited;  // In order too.

  const Entry* find(Incarnation owner) const;
  void prefetch(Incarnation owner) const;
  bool is_fenced(Incarnation owner) const;       // So is a vacancy.
  bool is_away(Incarnation owner) const;         // Fenced or silent.
  bool is_gone(Incarnation owner) const;         // Fenced, and not awaited.
  Incarnation heir_of(Incarnation owner) const;  // Zero unless it is awaited.
  // Who has a holder's copies now: itself, or its heir. Null if it is gone, or not known yet.
  const Entry* keeper_of(Incarnation holder) const;
  // The root leaves out most runs of an owner that keeps crashing. This puts back those that were
  // known `before` and have copies, as long as their first is still awaited.
  void keep_awaiting(const Roster& before, const std::function<bool(Incarnation)>& has_copies);

  bool is_degraded(const protocol::Holders& holders) const;  // Some holder is away.
  bool is_lost(const protocol::Holders& holders) const;      // Every holder is gone.
  // Whether `owner` in the place of `replaces` would leave the holders on distinct machines.
  bool can_replace(const protocol::Holders& holders, Incarnation replaces, Incarnation owner) const;
  // The holder whose place `heir` may take, if any.
  std::optional<Incarnation> place_of_heir(const protocol::Holders& holders,
                                           Incarnation heir) const;
};

}  // namespace poolkv::master
