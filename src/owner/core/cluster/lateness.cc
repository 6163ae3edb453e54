#include "owner/core/cluster/lateness.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

namespace poolkv::owner {
namespace {

// Half of the time that a whole remote get should take, and above a calm lookup's p99.
constexpr Duration kLeastAllowance = 500us;
constexpr int kRoundTripsAllowed = 4;
// The weight of the past in a smoothed round trip, as in TCP.
constexpr int kSmoothing = 8;

}  // namespace

Duration Lateness::allowance(LinkId master) {
  return overdue_since(master) ? Duration{} : usual_allowance();
}

std::optional<Time> Lateness::overdue_since(LinkId master) const {
  const auto found = masters_.find(master);
  return found != masters_.end() ? found->second.overdue_since : std::nullopt;
}

void Lateness::on_overdue(LinkId master, Time now) {
  std::optional<Time>& since = masters_[master].overdue_since;
  since = since.value_or(now);
}

// From the median, which no minority of slow masters can move.
Duration Lateness::usual_allowance() {
  if (usual_ != Duration{}) {
    return usual_;
  }
  absl::InlinedVector<Duration, 8> round_trips;
  for (const auto& [link, master] : masters_) {
    if (master.round_trip != Duration{}) {
      round_trips.push_back(master.round_trip);
    }
  }
  std::ranges::sort(round_trips);
  const Duration median = round_trips.empty() ? 0s : round_trips[(round_trips.size() - 1) / 2];
  usual_ = std::max(kLeastAllowance, kRoundTripsAllowed * median);
  return usual_;
}

void Lateness::on_answer(LinkId master, Duration round_trip) {
  auto& [smoothed, overdue_since] = masters_[master];
  smoothed += smoothed == Duration{} ? round_trip : (round_trip - smoothed) / kSmoothing;
  overdue_since.reset();
  usual_ = {};
}

}  // namespace poolkv::owner
