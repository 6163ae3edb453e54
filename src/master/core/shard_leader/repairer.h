#pragma once

#include <absl/container/btree_map.h>

#include "master/core/context.h"
#include "master/core/proposals.h"
#include "master/core/shard_leader/drain_line.h"
#include "master/core/shard_state/shard_state.h"

namespace poolkv::master {

// Walks a shard's records a few pages at a time, pinned values first, and has the copies of owners
// that are fenced, draining or long silent made again elsewhere. It fills vacancies likewise.
// Once it has tried all of that, it also relieves owners that have far more pins than others.
class Repairer {
 public:
  Repairer(const ShardState& state, Context& context, ServingLeases& leases,
           Proposals<ShardCommand>& proposals)
      : state_(state), context_(context), leases_(leases), proposals_(proposals) {}

  // Finds out whose copies must go. Cheap, but not for every round.
  void review_owners(Time now);
  void step(Time now);
  bool is_active() const { return missing_.is_active || moving_.is_active; }
  void stop_waiting(const Digest& key) { under_way_.erase(key); }
  void on_declined(const Digest& key, Time now);

 private:
  enum class Purpose : uint8_t { kRepair, kDrain, kRelief };
  using Errand = std::pair<Incarnation, Purpose>;  // A target, and what it is wanted for.

  struct Order {
    Errand errand;
    Time expires;
  };

  // Laps over the records. Missing copies have a walk of their own, so that they never wait for
  // the end of a long lap of drains: a new owner keeps its room only for as long as they come.
  struct Walk {
    bool is_for_missing = false;
    bool is_active = false;
    bool has_tried_all = false;  // A lap has ended since another owner was last found to be going.
    size_t next_page = 0;
    bool pinned_lap = true;
    Time rest_until;
    std::vector<Digest> found;
  };

  bool must_go(Incarnation holder) const { return std::ranges::binary_search(going_, holder); }
  bool is_crowded(Incarnation holder) const { return std::ranges::binary_search(crowded_, holder); }
  Purpose purpose_for(Incarnation holder) const;
  bool is_due(const protocol::Record& record, Incarnation holder) const;
  bool can_take_copies(const Roster::Entry& entry) const;
  void find_going_owners(Time now);
  void find_crowded_owners();
  Percent most_pinned(Incarnation target, Incarnation replaces) const;
  bool is_relief(Incarnation target, uint64_t pool_bytes, uint32_t size,
                 Incarnation replaces) const;
  static void set_active(Walk& walk, bool is_active);
  void scan(Walk& walk, Time now);
  void scan_next_page(Walk& walk, Time now);
  void repair(const Digest& key, Time now);
  std::optional<Incarnation> choose_target(const protocol::Record& record, Incarnation replaces);
  double weight_of(Errand errand, uint64_t pool_bytes) const;

  const ShardState& state_;
  Context& context_;
  ServingLeases& leases_;
  Proposals<ShardCommand>& proposals_;
  Random random_{context_.random.next()};  // The context's is for the consensus thread.

  DrainLine drain_line_{context_.fleet, leases_};
  absl::btree_map<Incarnation, Time> away_since_;
  std::vector<Incarnation> going_;    // Sorted. Only those that some record still names.
  std::vector<Incarnation> crowded_;  // Likewise. These stay, and only some of their pins go.

  Walk missing_{.is_for_missing = true};
  Walk moving_;
  bool was_missing_last_ = false;  // The walks take turns.
  absl::btree_map<Digest, Order> under_way_;
  // Owners that have failed an order are seldom chosen for a while. Otherwise one that is empty,
  // because it can fetch nothing, would draw every order. One that declines a drain or a relief
  // may still be the best for a missing copy.
  absl::btree_map<Errand, Time> doubted_until_;
};

}  // namespace poolkv::master
