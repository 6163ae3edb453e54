#pragma once

#include <map>

#include "base/ticker.h"
#include "owner/core/peers/fleet.h"
#include "owner/core/peers/reachability.h"

namespace poolkv::owner {

// Finds the owners that this one cannot exchange values with, for the operator's status. The
// masters cannot see that. Each owner probes its next neighbours in the order of incarnations, so
// every data port is tried in both directions, at a cost that does not grow with the fleet.
// It also sends the probes by which this owner judges its own Reachability.
class Prober {
 public:
  Prober(Context& context, Fleet& fleet) : context_(context), fleet_(fleet) {}

  void on_answer(Incarnation peer);
  // A note could not be delivered, so the peer is probed too, and suspected, until it answers.
  void on_unreachable(Incarnation peer);
  void step();

  // Where either of two neighbours has just joined, that is so until the first answer.
  std::vector<Incarnation> unreachable_peers(Time now) const;
  bool is_cut_off() const { return reachability_.is_cut_off(); }

 private:
  struct Watch {
    Time good_until;
    Time next_probe;
    bool is_suspect = false;
  };

  std::vector<Incarnation> neighbours() const;
  std::vector<Incarnation> holders_on_other_machines() const;
  void probe(Incarnation peer);

  Context& context_;
  Fleet& fleet_;
  std::map<Incarnation, Watch> watches_;
  Incarnation newest_{};  // Of all that were live at an earlier step.
  Reachability reachability_;
  Ticker rounds_{2s};  // A later answer does not count.
};

}  // namespace poolkv::owner
