#pragma once

#include <functional>
#include <map>

#include "master/core/shard_leader/grants.h"
#include "master/core/shard_leader/serving_leases.h"
#include "master/core/shard_state/shard_state.h"

namespace poolkv::master {

// Holds back a Disown that would lose its value, while the owners that cache it are asked in turn
// to check their copies and become holders. The leader's soft state: a disowner asks the next
// again.
class Rescues {
 public:
  using Propose = std::function<void(const protocol::Disown&)>;

  Rescues(const ShardState& state, ServingLeases& leases, Grants& grants, Propose propose)
      : state_(state), leases_(leases), grants_(grants), propose_(std::move(propose)) {}

  void on_disown(const protocol::Disown& disown, Time now);
  void on_declined(const Digest& key, Incarnation owner, Time now);
  void on_applied(const Effect& effect, Time now);
  void step(Time now);

 private:
  // A key's Disowns are decided one by one, since only so is the last known for what it is.
  struct Case {
    std::vector<protocol::Disown> disowns;
    bool is_proposed = false;  // The first.
    Time ends;                 // Then it is proposed, or if it has been, waited for no more.
    std::vector<Incarnation> asked;
    Time next_question;
  };

  void advance(const Digest& key, Time now);
  bool awaits_a_cache(Case& open, Time now);
  bool ask(Incarnation cache, const protocol::Record& record, Incarnation disowner);

  const ShardState& state_;
  ServingLeases& leases_;
  Grants& grants_;
  Propose propose_;
  std::map<Digest, Case> cases_;
};

}  // namespace poolkv::master
