#pragma once

#include <map>
#include <utility>
#include <vector>

#include "base/clock.h"
#include "consensus/network.h"
#include "consensus/recovery/run.h"

namespace poolkv::consensus {

// Decides whether a newcomer may take a master's name. That fences the process which had it, so one
// that is alive should keep it, even if this master has just lost touch with it. No safety rests on
// this.
class NameGuard {
 public:
  NameGuard(MasterId self, const Network& network) : self_(self), network_(network) {}

  // At every tick. `masters` are all that are known, and `root_voters` may be empty.
  void observe(const std::vector<MasterId>& masters, const std::vector<MasterId>& root_voters,
               Time now);
  // An operator has said that the masters which are out of reach are gone.
  void trust_own_view();

  // From the run that has the name.
  void on_heard(MasterId master);
  // A run that does not have the name has called under it.
  void on_stranger(MasterId master, RunId run);

  bool is_connected(MasterId master) const { return network_.processes(master) > 0; }
  bool has_twins(MasterId master) const { return network_.processes(master) > 1; }
  // Whether one of those is the run that has the name, so that any other should give up.
  bool is_defended(MasterId master) const;
  // A run on the same disk as the last is an ordinary restart.
  bool admits(MasterId master, bool is_on_same_disk) const;

 private:
  bool may_hold_its_name(MasterId master) const;
  bool lasts(const std::map<MasterId, Time>& until, MasterId master) const;

  MasterId self_;
  const Network& network_;
  Time now_;
  Time trusted_until_;
  std::map<MasterId, Time> doubted_until_;
  std::map<MasterId, Time> alive_until_;
  std::map<MasterId, Time> two_strangers_until_;
  std::map<MasterId, std::pair<RunId, RunId>> strangers_;  // The last to call, and the one before.
};

}  // namespace poolkv::consensus
