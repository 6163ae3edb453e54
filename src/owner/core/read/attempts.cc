#include "owner/core/read/attempts.h"

#include <algorithm>
#include <ranges>

namespace poolkv::owner {

namespace {

constexpr Duration kPatienceWithAlternative = 25ms;
constexpr Duration kPatienceWithBusyRelay = 400ms;
constexpr Duration kPatienceAtLastResort = 1s;

}  // namespace

void Attempts::add(transfer::Peer source, bool is_relay) {
  const auto is_same = [&](const Attempt& attempt) {
    return attempt.source.incarnation == source.incarnation;
  };
  if (std::ranges::none_of(attempts_, is_same)) {
    attempts_.push_back({std::move(source), is_relay});
  }
}

Duration Attempts::patience() const {
  if (!has_untried_source()) {
    return kPatienceAtLastResort;
  }
  return attempts_[next_].round == Round::kFirst ? kPatienceWithAlternative
                                                 : kPatienceWithBusyRelay;
}

// In a fan-out every link is full, and the other relay is no faster.
Duration Attempts::patience_once_heard() const {
  return attempts_[next_].is_relay ? kPatienceWithBusyRelay : Duration{};
}

void Attempts::on_silence() {
  const Attempt silent = attempts_[next_];
  const bool is_passed_over = silent.round == Round::kFirst && has_untried_source();
  ++next_;
  if (!is_passed_over) {
    return;
  }
  attempts_.push_back({silent.source, silent.is_relay, Round::kLast});  // It may only be slow.
  // Two that fall silent at once are more likely short of cores, or of network, than stopped. The
  // holders would be too, if every reader then turned to them.
  if (silent.is_relay && ++silent_relays_ == 2) {
    attempts_.insert(attempts_.begin() + 2, {{attempts_[0].source, true, Round::kBeforeHolders},
                                             {silent.source, true, Round::kBeforeHolders}});
  }
}

bool Attempts::has_untried_source() const {
  return std::ranges::count(attempts_ | std::views::drop(next_ + 1), Round::kFirst,
                            &Attempt::round) > 0;
}

}  // namespace poolkv::owner
