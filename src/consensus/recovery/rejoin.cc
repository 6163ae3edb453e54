#include "consensus/recovery/rejoin.h"

#include <utility>

#include "base/sabotage.h"

namespace poolkv::consensus {

Rejoin::Rejoin(MasterId self, LifeId life) : self_(self), life_(life) {
  if (!enforced(Safeguard::kWithholdVote)) {
    floor_ = Floor{.term = kFoundation.term};
  }
}

void Rejoin::on_admit(const Admit& admit) {
  if (admit.life == life_ && !floor_) {
    floor_ = Floor{.term = admit.marker.term, .last = admit.marker};
  }
}

void Rejoin::on_answer(MasterId from, const Answer& answer) {
  if (answer.life == life_ && answer.round == round_) {
    answers_[from] = answer.summary;
  }
}

void Rejoin::start_over() {
  ++round_;
  is_first_round_ = true;
  answers_.clear();
}

void Rejoin::tally(LogSummary own, bool has_reached_floor,
                   const std::function<bool(MasterId)>& is_gone) {
  answers_[self_] = std::move(own);
  const Census census = take_census(answers_, is_gone);
  awaited_ = census.awaited;
  is_lost_ = census.is_lost && awaited_.empty();
  if (!awaited_.empty() || !census.knows_voters) {
    return;
  }
  // The first round only shows that no leader is left that could still use a forgotten promise.
  // Later floors replace earlier ones, since the best log may end in entries that are lost again.
  const bool is_void = is_lost_ || contains(census.unconfirmed, self_);
  if (!std::exchange(is_first_round_, is_void) && !is_void && !has_reached_floor) {
    floor_ = Floor{census.term, census.last, true};
  }
  ++round_;
  answers_.clear();
}

}  // namespace poolkv::consensus
