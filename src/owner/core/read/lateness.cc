#include "owner/core/read/lateness.h"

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
  const auto found = masters_.find(master);
  return found != masters_.end() && found->second.is_overdue ? Duration{} : usual_allowance();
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
  auto& [smoothed, is_overdue] = masters_[master];
  smoothed += smoothed == Duration{} ? round_trip : (round_trip - smoothed) / kSmoothing;
  is_overdue = false;
  usual_ = {};
}

}  // namespace poolkv::owner
