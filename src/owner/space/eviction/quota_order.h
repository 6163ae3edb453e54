#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/clock.h"
#include "protocol/quotas.h"

namespace poolkv::owner {

// Says whose values go first: those of the namespace that is furthest over its quota, then those
// that have no quota, and last those within theirs. Quotas that add up to more than the pools hold
// can reserve nothing, so the last two are then alike. See journal/quotas.md.
class QuotaOrder {
 public:
  enum class Tier : uint8_t { kLast, kUnreserved, kOverQuota };

  // The greater goes first.
  struct Rank {
    Tier tier{};
    double share_of_quota = 0;  // Only beyond it.

    friend auto operator<=>(const Rank&, const Rank&) = default;
  };

  void follow(const protocol::QuotaPlan& plan, uint64_t own_pool_bytes, size_t replicas, Time now);
  // There are quotas, but it has had no plan yet, and so would give up what they protect.
  bool awaits_plan(Time now) const { return now < awaits_plan_until_; }
  // This pool has gained or lost a value. `is_own` if that was put on this host.
  void count(protocol::NamespaceId space, int64_t bytes, bool is_own);
  // A value that was just counted is new only to this pool.
  void discount_for_fleet(protocol::NamespaceId space, int64_t bytes, bool is_own);
  // An undecided put has taken room here, or no longer does.
  void count_pending(protocol::NamespaceId space, int64_t bytes);

  bool has_quotas() const { return !accounts_.empty(); }
  int64_t held_here(protocol::NamespaceId space) const;
  Rank rank(protocol::NamespaceId space, int64_t more_bytes = 0) const;
  // If its undecided puts were saved, and these bytes too.
  Tier tier_to_come(protocol::NamespaceId space, int64_t more_bytes) const;
  // Those of other namespaces, which would then be in an earlier tier than this one is now.
  int64_t pending_ahead_of(protocol::NamespaceId space) const;
  bool protects(protocol::NamespaceId space) const { return rank(space).tier < without_quota_; }
  // In the whole fleet, by the latest plan.
  Tier first_to_go() const { return first_to_go_; }

 private:
  struct Account {
    double quota = 0;
    double bytes = 0;  // In the whole fleet by the plan, and with what has changed here since.
    double gained_from_others = 0;  // A part of that change.
  };

  absl::flat_hash_map<protocol::NamespaceId, Account> accounts_;
  absl::flat_hash_map<protocol::NamespaceId, int64_t> held_here_;
  absl::flat_hash_map<protocol::NamespaceId, int64_t> pending_here_;
  Time awaits_plan_until_;
  Tier without_quota_ = Tier::kLast;
  Tier first_to_go_ = Tier::kLast;
  double values_per_copy_ = 1;  // How many of the other hosts' puts one copy here stands for.
};

}  // namespace poolkv::owner
