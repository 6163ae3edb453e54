#pragma once

#include <map>

#include "owner/core/peers/fleet.h"

namespace poolkv::owner {

// Finds the owners that this one cannot exchange values with, for the operator's status. The
// masters cannot see that. Each owner probes its next neighbours in the order of incarnations, so
// every data port is tried in both directions, at a cost that does not grow with the fleet.
class Prober {
 public:
  Prober(Context& context, Fleet& fleet) : context_(context), fleet_(fleet) {}

  void on_answer(Incarnation peer);
  // A note could not be delivered, so the peer is probed too, until it answers.
  void on_unreachable(Incarnation peer);
  void step();

  // Where either of two neighbours has just joined, that is so until the first answer.
  std::vector<Incarnation> unreachable_peers(Time now) const;

 private:
  struct Watch {
    Time good_until;
    Time next_probe;
    bool is_suspect = false;
  };

  std::vector<Incarnation> neighbours() const;

  Context& context_;
  Fleet& fleet_;
  std::map<Incarnation, Watch> watches_;
  Incarnation newest_{};  // Of all that were live at an earlier step.
};

}  // namespace poolkv::owner
