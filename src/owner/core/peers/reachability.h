#pragma once

#include <set>
#include <vector>

#include "base/ids.h"
#include "base/random.h"

namespace poolkv::owner {

// Whether this owner is *cut off*: it can exchange values with fewer than a quarter of its peers,
// as behind a dead card or a switch without its uplink. Its copies then count as missing.
//
// Each owner judges only itself, so no reader's bad link can discredit another's copies. In a
// network that has split in halves, nobody is cut off. In one that has failed altogether everybody
// is, and so no owner is fit to take a repair.
//
// It goes in rounds of probes. A round asks one peer at random, or a fresh sample if the last round
// has failed, so the cost does not grow with the fleet. See journal/cut-off-owners.md.
class Reachability {
 public:
  // Judges the last round, and gives those of `peers` to probe in the next.
  std::vector<Incarnation> begin_round(std::vector<Incarnation> peers, Random& random);
  void on_answer(Incarnation peer) { unanswered_.erase(peer); }

  bool is_cut_off() const;

 private:
  size_t asked_ = 0;
  std::set<Incarnation> unanswered_;
  size_t failed_rounds_ = 0;  // In a row.
};

}  // namespace poolkv::owner
