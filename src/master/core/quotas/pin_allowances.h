#pragma once

#include <absl/container/btree_map.h>

#include "protocol/fleet.h"

namespace poolkv::master {

// Keeps new pins within 80% of the pools, counted without the largest machine, so that they all fit
// the others when any one machine goes. A fleet of no more machines than R has no such limit, since
// its copies could not move anyway.
//
// No pin waits for the root. Each owner is allowed what it has pinned, and its pool's share of what
// is left. What an owner may still use of its last allowance is not given to another.
class PinAllowances {
 public:
  // `members` are all that the root has. It takes their pins from `on_report`.
  void review(std::span<const protocol::Member> members, size_t replicas);
  void on_report(const protocol::OwnerReport& report);
  // For a FleetUpdate that is about to be sent.
  protocol::PinAllowance give(const protocol::Member& member);

 private:
  struct Account {
    uint64_t pinned = 0;
    uint64_t allowed = 0;

    uint64_t most() const { return std::max(pinned, allowed); }
  };

  void change(Account& account, Account to);

  absl::btree_map<Incarnation, Account> accounts_;  // Of the owners that are not silent.
  bool has_heard_all_ = false;
  std::optional<uint64_t> limit_;
  uint64_t taking_pools_ = 0;  // The bytes of those that take copies.
  uint64_t pinned_ = 0;        // These two are sums over the accounts.
  uint64_t most_ = 0;
};

}  // namespace poolkv::master
