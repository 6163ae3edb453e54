#include "owner/core/peers/reachability.h"

#include <algorithm>

#include "base/sabotage.h"

namespace poolkv::owner {

namespace {

// An owner that reaches half of 600 fails a round of this size once in 200,000. One that reaches 40
// of them passes it more seldom still.
constexpr size_t kSample = 64;
// The first asks only one peer, and notes may be lost.
constexpr size_t kRoundsToBeSure = 3;

}  // namespace

std::vector<Incarnation> Reachability::begin_round(std::vector<Incarnation> peers, Random& random) {
  const size_t answered = asked_ - unanswered_.size();
  const bool has_failed =
      enforced(Safeguard::kSpareHalves) ? 4 * answered < asked_ : answered < asked_;
  failed_rounds_ = has_failed ? failed_rounds_ + 1 : 0;

  asked_ = std::min(has_failed ? kSample : 1, peers.size());
  for (size_t drawn = 0; drawn < asked_; ++drawn) {
    std::swap(peers[drawn], peers[drawn + random.below(peers.size() - drawn)]);
  }
  peers.resize(asked_);
  unanswered_ = {peers.begin(), peers.end()};
  return peers;
}

bool Reachability::is_cut_off() const {
  return failed_rounds_ >= kRoundsToBeSure && enforced(Safeguard::kCountOnlyReachable);
}

}  // namespace poolkv::owner
