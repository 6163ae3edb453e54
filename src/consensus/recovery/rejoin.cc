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
    floor_ = Floor{.term = admit.marker.term, .last = admit.marker, .lineage = admit.lineage};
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

std::vector<MasterId> Rejoin::dispensable(const std::vector<MasterId>& connected) const {
  const auto is_silent = [&](MasterId voter) { return !contains(connected, voter); };
  if (std::ranges::none_of(awaited_, is_silent) || take_census(answers_, is_silent).is_lost) {
    return {};
  }
  std::vector<MasterId> voters = take_census(answers_, [](MasterId) { return false; }).awaited;
  std::erase_if(voters, std::not_fn(is_silent));
  return voters;
}

// Another disk at a voter's address is reason enough to stop, but never to go on: the voter's own
// disk may only be unmounted or on its way elsewhere, with writes that no other has.
void Rejoin::tally(LogSummary own, bool has_reached_floor, const Waiver& waiver,
                   const Witness& witness,
                   const std::function<std::optional<MasterId>(MasterId)>& successor_of) {
  answers_[self_] = std::move(own);
  for (auto& [master, log] : answers_) {
    log.is_outdated = !witness.accepts(log.lineage);
  }
  const auto has_answered = [&](MasterId master) { return answers_.contains(master); };
  const bool is_waived =
      std::ranges::all_of(waiver.heard, has_answered) || !enforced(Safeguard::kHearWhomToolHeard);
  const auto is_given_up = [&](MasterId voter) {
    return is_waived && has_name_of(waiver.gone, voter);
  };
  Census census = take_census(answers_, [&](MasterId voter) {
    const std::optional<MasterId> successor = successor_of(voter);
    return is_given_up(voter) || (successor && has_answered(*successor));
  });
  if (!(census.is_lost && census.awaited.empty()) && enforced(Safeguard::kAwaitOrder)) {
    census = take_census(answers_, is_given_up);
  }
  awaited_ = census.awaited;
  // An answer may be older than the change that it lacks, so it is asked for again.
  is_lost_ = census.is_lost && awaited_.empty() && (!census.is_outdated || seemed_outdated_);
  is_outdated_ = census.is_outdated;
  if (!awaited_.empty() || census.voters.empty()) {
    return;
  }
  seemed_outdated_ = census.is_outdated;
  // The first round only shows that no leader is left that could still use a forgotten promise.
  // Later floors replace earlier ones, since the best log may end in entries that are lost again.
  const bool is_void = census.is_lost || contains(census.unconfirmed, self_);
  if (!std::exchange(is_first_round_, is_void) && !is_void && !has_reached_floor) {
    floor_ = Floor{census.term, census.last, true, census.lineage};
  }
  ++round_;
  answers_.clear();
}

}  // namespace poolkv::consensus
