#pragma once

#include "master/core/membership/roster.h"
#include "protocol/shard.h"

namespace poolkv::master {

// What a leader's answers depend on besides the record, and what seldom changes. The writer shares
// it with the link threads, and so never changes one, but makes another.
struct Outlook {
  Term term{};
  Roster roster;
  // Sorted. They have missed a renewal: a sign of failure long before the root calls them silent.
  std::vector<Incarnation> overdue;

  // With `sources`, it is a grant.
  protocol::Found found(const protocol::Record& record, Incarnation asker,
                        std::optional<protocol::Sources> sources) const;
};

}  // namespace poolkv::master
