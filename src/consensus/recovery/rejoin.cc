#include "consensus/recovery/rejoin.h"

#include <tuple>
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

void Rejoin::on_answer(MasterId from, Answer answer) {
  if (answer.life == life_ && answer.round == round_) {
    answers_[from] = std::move(answer.summary);
  }
}

void Rejoin::start_over() {
  ++round_;
  is_first_round_ = true;
  answers_.clear();
}

const std::vector<MasterId>& Rejoin::tally(LogSummary own) {
  const LogSummary* best = &(answers_[self_] = std::move(own));
  Floor floor{.is_from_all_voters = true};
  for (const auto& [master, summary] : answers_) {
    floor.term = std::max(floor.term, summary.term);
    // What only a learner has is not committed, and nobody could ever be elected with it.
    floor.last = std::max(floor.last, summary.can_campaign ? summary.last : summary.applied);
    if (std::tie(summary.last, summary.applied) > std::tie(best->last, best->applied)) {
      best = &summary;
    }
  }
  // The voters are those of the best log. Had the group moved on since, one of them would know.
  awaited_ = best->voters;
  std::ranges::copy_if(best->next_voters, std::back_inserter(awaited_),
                       [&](MasterId voter) { return !contains(best->voters, voter); });
  std::erase_if(awaited_, [&](MasterId voter) {
    return answers_.contains(voter) || contains(given_up_, voter);
  });
  if (!awaited_.empty() || best->voters.empty()) {
    return awaited_;
  }
  is_lost_ = has_quorum_forgotten(best->voters, best->refills) ||
             has_quorum_forgotten(best->next_voters, best->refills);
  // The first round only shows that no leader is left that could still use a forgotten promise.
  // Later floors replace earlier ones, since the best log may end in entries that are lost again.
  if (!std::exchange(is_first_round_, is_lost_) && !is_lost_) {
    floor_ = floor;
  }
  ++round_;
  answers_.clear();
  return awaited_;
}

bool Rejoin::has_quorum_forgotten(const std::vector<MasterId>& voters,
                                  const std::vector<Refill>& refills) const {
  const auto forgetful = std::ranges::count_if(voters, [&](MasterId voter) {
    const auto answer = answers_.find(voter);
    return answer == answers_.end() || !answer->second.is_intact ||
           answer->second.last < refilled_to(refills, voter);
  });
  return 2 * forgetful > std::ssize(voters) && enforced(Safeguard::kCountEmptyDisks);
}

}  // namespace poolkv::consensus
