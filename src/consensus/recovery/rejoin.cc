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
    found_by_[from] = answer.successors;
  }
}

void Rejoin::start_over() {
  ++round_;
  is_first_round_ = true;
  answers_.clear();
}

bool Rejoin::is_found_by_most(MasterId successor, const std::vector<MasterId>& voters) const {
  const size_t finders = std::ranges::count_if(voters, [&](MasterId voter) {
    return voter == self_ || (answers_.contains(voter) && contains(found_by_.at(voter), successor));
  });
  return 2 * finders > voters.size();
}

// A new disk at a voter's address is as good as an operator's word that the voter's own is gone.
// But it must answer in that one's stead, since it may long have had the vote. And to go on, most
// voters must find it there, since the address on an old disk may be one that the voter has left.
void Rejoin::tally(LogSummary own, bool has_reached_floor,
                   const std::function<bool(MasterId)>& is_given_up,
                   const std::function<std::optional<MasterId>(MasterId)>& successor_of) {
  answers_[self_] = std::move(own);
  successors_.clear();
  const auto seems_gone = [&](MasterId voter) {
    const std::optional<MasterId> successor = successor_of(voter);
    if (successor && !contains(successors_, *successor)) {
      successors_.push_back(*successor);
    }
    return is_given_up(voter) || (successor && answers_.contains(*successor));
  };
  Census census = take_census(answers_, seems_gone);
  if (census.awaited.empty() && !census.is_lost) {
    census = take_census(answers_, [&](MasterId voter) {
      return is_given_up(voter) ||
             (seems_gone(voter) && is_found_by_most(*successor_of(voter), census.voters));
    });
  }
  awaited_ = census.awaited;
  is_lost_ = census.is_lost && awaited_.empty();
  if (!awaited_.empty() || census.voters.empty()) {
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
