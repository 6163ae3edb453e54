#include "owner/core/cluster/slow_masters.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace poolkv::owner {
namespace {

// An answer is late by what it takes beyond this, and beyond so many times the other masters'. A
// healthy master may leave a check-in lying for 10 ms.
constexpr Duration kNeverLate = 20ms;
constexpr int kTimesTheOthers = 3;
constexpr int kSmoothing = 16;  // Rounds.

constexpr Duration kTolerableDebt = 200ms;
constexpr Duration kPaidByPromptAnswer = 20ms;
// One stall, however long, is paid off in a second, which is too soon for any group to move.
constexpr Duration kMostOwedForOneAnswer = kTolerableDebt + 5 * kPaidByPromptAnswer;
// A master that leads nothing may only look well, so it stays slow for up to 20 s more.
constexpr Duration kMostDebt = kTolerableDebt + 100 * kPaidByPromptAnswer;

}  // namespace

void SlowMasters::on_answer(LinkId link, Duration round_trip) {
  std::optional<Duration>& longest = masters_[link].round_trip;
  longest = std::max(longest.value_or(0s), round_trip);
}

void SlowMasters::end_round() {
  for (auto& [link, master] : masters_) {
    if (const auto others = master.round_trip ? median_without(link) : std::nullopt) {
      const Duration lateness = *master.round_trip - kNeverLate - kTimesTheOthers * *others;
      // Where all are erratic each is late now and then, and a prompt answer is worth more.
      master.debt += lateness > 0s ? std::min(lateness, kMostOwedForOneAnswer)
                                   : -std::max(kPaidByPromptAnswer, *others);
      master.debt = std::clamp<Duration>(master.debt, 0s, kMostDebt);
    }
  }
  for (auto& [link, master] : masters_) {
    if (const auto round_trip = std::exchange(master.round_trip, std::nullopt)) {
      master.usual += (*round_trip - master.usual) / kSmoothing;
    }
  }
}

bool SlowMasters::is_slow(LinkId link) const {
  const auto found = masters_.find(link);
  return found != masters_.end() && found->second.debt > kTolerableDebt;
}

std::optional<Duration> SlowMasters::median_without(LinkId link) const {
  std::vector<Duration> round_trips;
  for (const auto& [other, master] : masters_) {
    if (other != link && master.round_trip) {
      round_trips.push_back(std::max(*master.round_trip, master.usual));
    }
  }
  if (round_trips.empty()) {
    return std::nullopt;
  }
  std::ranges::sort(round_trips);
  return round_trips[round_trips.size() / 2];
}

}  // namespace poolkv::owner
