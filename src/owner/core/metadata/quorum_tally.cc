#include "owner/core/metadata/quorum_tally.h"

#include "base/sabotage.h"

namespace poolkv::owner {

using protocol::Absent;
using protocol::Ending;
using protocol::Present;
using protocol::QuorumAnswer;
using protocol::Vote;

namespace {

const Vote& vote_at(const QuorumAnswer& answer, size_t position) {
  static constexpr Vote kNone = protocol::Abstains{};
  const std::vector<Vote>& more = *answer.more_votes;
  return position == 0 ? answer.vote : position <= more.size() ? more[position - 1] : kNone;
}

bool is_majority(size_t count, const QuorumAnswer& of) {
  return 2 * count > of.voters.size() || !enforced(Safeguard::kQuorumMajority);
}

// Whether `vote` bears out `claim`. Ending claims less than Absent, so either bears it out.
bool supports(const Vote& vote, const Vote& claim) {
  if (const auto* claimed = std::get_if<Present>(&claim)) {
    const auto* present = std::get_if<Present>(&vote);
    // A voter that lags may name a holder that has been replaced, or fenced.
    return present != nullptr && present->value.id == claimed->value.id &&
           present->holders == claimed->holders;
  }
  return std::holds_alternative<Absent>(vote) ||
         (std::holds_alternative<Ending>(vote) && std::holds_alternative<Ending>(claim));
}

// Of verdicts that a majority bears out: Absent says more than Ending, and one voter's news of a
// holder that is away is enough.
int rank(const Vote& verdict) {
  const auto* present = std::get_if<Present>(&verdict);
  return std::holds_alternative<Absent>(verdict) || (present != nullptr && present->degraded) ? 1
                                                                                              : 0;
}

}  // namespace

void QuorumTally::add(const QuorumAnswer& answer) {
  std::erase_if(answers_, [&](const QuorumAnswer& kept) { return kept.master == answer.master; });
  if (std::ranges::count(answer.voters, answer.master) > 0) {
    answers_.push_back(answer);
  }
}

std::optional<Vote> QuorumTally::verdict(size_t position, Term least_term) const {
  const auto counts = [&](const QuorumAnswer& answer) {
    return !std::holds_alternative<protocol::Abstains>(vote_at(answer, position)) &&
           (answer.term >= least_term || !enforced(Safeguard::kQuorumTerm));
  };
  std::optional<Vote> verdict;
  for (const QuorumAnswer& claim : answers_) {
    const Vote& claimed = vote_at(claim, position);
    const auto agrees = [&](const QuorumAnswer& other) {
      return counts(other) && supports(vote_at(other, position), claimed) &&
             (other.voters == claim.voters || !enforced(Safeguard::kQuorumMembers)) &&
             (other.runs == claim.runs || other.voters != claim.voters ||
              !enforced(Safeguard::kQuorumRuns));
    };
    if (counts(claim) && (!verdict || rank(claimed) > rank(*verdict)) &&
        is_majority(std::ranges::count_if(answers_, agrees), claim)) {
      verdict = claimed;
    }
  }
  return verdict;
}

bool QuorumTally::has_heard_majority() const {
  return std::ranges::any_of(answers_, [&](const QuorumAnswer& answer) {
    return is_majority(std::ranges::count(answers_, answer.voters, &QuorumAnswer::voters), answer);
  });
}

}  // namespace poolkv::owner
