#pragma once

#include <map>
#include <optional>

#include "base/clock.h"
#include "base/ids.h"

namespace poolkv::owner {

// Finds the masters that answer this owner's check-ins far later than the others do. A check-in
// crosses the network and both kinds of a master's threads, and is answered even by a master that
// leads nothing. Where all are equally late, the fault is the load's or this owner's, and none is
// slow.
class SlowMasters {
 public:
  void on_answer(LinkId link, Duration round_trip);
  void on_link_down(LinkId link) { masters_.erase(link); }
  // Weighs the answers since the last call. Call it once for each round of check-ins.
  void end_round();

  bool is_slow(LinkId link) const;

 private:
  struct Master {
    std::optional<Duration> round_trip;  // The longest in this round.
    Duration usual{};                    // Smoothed over the rounds before.
    Duration debt{};                     // Late answers add to it, and prompt ones pay it off.
  };

  std::optional<Duration> median_without(LinkId link) const;

  std::map<LinkId, Master> masters_;
};

}  // namespace poolkv::owner
