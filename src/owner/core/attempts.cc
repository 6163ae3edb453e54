#include "owner/core/attempts.h"

#include <algorithm>
#include <ranges>

namespace poolkv::owner {

namespace {

constexpr Duration kPatienceWithAlternative = 25ms;
constexpr Duration kPatienceBeforeHolders = 400ms;
constexpr Duration kPatienceAtLastResort = 1s;

}  // namespace

void Attempts::add(transfer::Peer source, bool is_named) {
  const auto is_same = [&](const Attempt& attempt) {
    return attempt.source.incarnation == source.incarnation;
  };
  if (std::ranges::none_of(attempts_, is_same)) {
    attempts_.push_back({std::move(source)});
    named_ += is_named ? 1 : 0;
  }
}

Duration Attempts::patience() const {
  if (!has_untried_source()) {
    return kPatienceAtLastResort;
  }
  return attempts_[next_].round == Round::kFirst ? kPatienceWithAlternative
                                                 : kPatienceBeforeHolders;
}

void Attempts::on_silence() {
  const bool is_passed_over = attempts_[next_].round == Round::kFirst && has_untried_source();
  if (is_passed_over) {
    attempts_.push_back({source(), Round::kLast});  // It may only have been slow.
  }
  ++next_;
  // Two that fall silent at once are more likely short of cores, or of network, than stopped. The
  // holders would be too, if every reader then turned to them.
  if (is_passed_over && next_ == 2 && named_ == 2 && !was_refused_) {
    attempts_.insert(attempts_.begin() + 2, {{attempts_[0].source, Round::kBeforeHolders},
                                             {attempts_[1].source, Round::kBeforeHolders}});
  }
}

void Attempts::on_refusal() {
  was_refused_ = true;
  ++next_;
}

bool Attempts::has_untried_source() const {
  return std::ranges::count(attempts_ | std::views::drop(next_ + 1), Round::kFirst,
                            &Attempt::round) > 0;
}

}  // namespace poolkv::owner
