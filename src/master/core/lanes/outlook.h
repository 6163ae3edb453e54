#pragma once

#include <bitset>

#include "master/core/membership/roster.h"
#include "protocol/shard.h"

namespace poolkv::master {

// What a leader's answers depend on besides the record, and what seldom changes. The writer shares
// it with the link threads, and so never changes one, but makes another.
class Outlook {
 public:
  // The `overdue` have missed a renewal: a sign of failure long before the root calls them silent.
  Outlook(Term term, Roster roster, std::vector<Incarnation> overdue,
          std::vector<Incarnation> mirrors);

  Term term() const { return term_; }
  const Roster& roster() const { return roster_; }
  const std::vector<Incarnation>& overdue() const { return overdue_; }  // Sorted.

  bool has(Incarnation owner) const { return is_well(owner) || roster_.find(owner) != nullptr; }
  bool is_mirror(Incarnation owner) const { return std::ranges::count(mirrors_, owner) > 0; }
  bool is_lost(const protocol::Record& record) const {
    return !are_all_well(record.holders) && roster_.is_lost(record.holders);
  }
  // With `sources`, it is a grant. For `is_covered` see MirrorFeeds.
  protocol::Found found(const protocol::Record& record, Incarnation asker,
                        std::optional<protocol::Sources> sources, bool is_covered) const;

 private:
  // False only says that the roster must be asked.
  bool is_well(Incarnation owner) const;
  bool are_all_well(const protocol::Holders& holders) const;

  Term term_;
  Roster roster_;
  std::vector<Incarnation> overdue_;
  std::vector<Incarnation> mirrors_;
  // By age, from the roster's newest back. It spares nearly every lookup the roster's cache misses.
  std::bitset<4096> is_well_;
};

}  // namespace poolkv::master
