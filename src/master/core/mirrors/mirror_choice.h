#pragma once

#include <map>

#include "master/core/mirrors/mirror_feeds.h"
#include "master/core/mirrors/mirror_plan.h"

namespace poolkv::master {

// Decides which owners mirror a shard: whom to enlist, whom to dismiss, and whom to name to the
// readers. No answer's truth depends on it. It loads one table at a time.
class MirrorChoice {
 public:
  static constexpr Duration kReviewInterval = 100ms;

  MirrorChoice(GroupId shard, size_t shards, const ShardState& state, const ServingLeases& leases,
               MirrorFeeds& feeds)
      : shard_(shard), shards_(shards), state_(state), leases_(leases), feeds_(feeds) {}

  // Returns what to propose. It returns no more until it hears that this has been applied.
  std::optional<NameMirrors> review(Time now);
  void on_named() { is_proposing_ = false; }

 private:
  using Feed = MirrorFeeds::Feed;
  using Merit = std::pair<Separation, bool>;  // From its partner, and whether the plan has it.

  struct Replacement {
    Incarnation leaver{};
    Incarnation newcomer{};
  };

  struct Failure {
    Duration penalty{};
    Time until;
  };

  void follow_roster(Time now);
  void dismiss_faulty(Time now);
  Duration lag_of(const Feed& feed, Time now) const;
  bool is_faulty(const Feed& feed, Time now) const;
  void finish_replacement(Time now);
  void recruit(Time now);
  bool may_fill_vacancy(Time now);
  void replace_if_better(Incarnation leaver, Incarnation partner, Time now);
  // Beside that partner, which may be zero. Zero if no owner will do.
  Incarnation best_candidate(Incarnation partner, Time now);
  Merit merit_of(const Roster::Entry& owner, Incarnation partner);
  std::vector<Incarnation> wanted_lineup() const;

  const GroupId shard_;
  const size_t shards_;
  const ShardState& state_;
  const ServingLeases& leases_;
  MirrorFeeds& feeds_;

  Roster::Rank roster_;
  uint64_t live_owners_ = 0;  // A hash of them.
  bool is_mostly_live_ = false;
  Time calm_since_;                               // When they last changed.
  std::optional<std::vector<Incarnation>> plan_;  // Empty until it is needed.

  std::map<Incarnation, int> strikes_;  // Reviews in a row at which it has lagged.
  std::map<Incarnation, Failure> failures_;
  std::optional<Time> vacant_since_;
  std::optional<Replacement> replacement_;
  bool is_proposing_ = false;
};

}  // namespace poolkv::master
