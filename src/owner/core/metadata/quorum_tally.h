#pragma once

#include <optional>

#include "protocol/quorum.h"

namespace poolkv::owner {

// The answers to one quorum read: the latest of each master.
class QuorumTally {
 public:
  void add(const protocol::QuorumAnswer& answer);

  // What a majority of one set of voters agrees on for that key, leaving out those that have
  // applied nothing of `least_term` or later. Never Abstains.
  std::optional<protocol::Vote> verdict(size_t position, Term least_term) const;
  // Whether a majority of some set of voters has answered at all.
  bool has_heard_majority() const;

 private:
  std::vector<protocol::QuorumAnswer> answers_;
};

}  // namespace poolkv::owner
