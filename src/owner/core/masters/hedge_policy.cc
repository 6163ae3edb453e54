#include "owner/core/masters/hedge_policy.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <utility>

namespace poolkv::owner {
namespace {

constexpr int kRoundTripsAllowed = 4;
// The weight of the past in a smoothed round trip, as in TCP.
constexpr int kSmoothing = 8;
// A starved master answers in bursts. Within this time it is not granted the least delay, and its
// next silence counts as a failure at once.
constexpr Duration kDistrustAfterFailure = 250ms;

}  // namespace

Duration HedgePolicy::delay(LinkId master, Time now) {
  const Master& known = masters_[master];
  if (known.silent_since) {
    return 0s;
  }
  const Duration usual = kRoundTripsAllowed * usual_round_trip();
  return now < known.distrusted_until ? usual : std::max(usual, least_delay_);
}

std::optional<Time> HedgePolicy::overdue_since(LinkId master) const {
  const auto found = masters_.find(master);
  if (found == masters_.end() || !found->second.silent_since) {
    return std::nullopt;
  }
  const Time since = *found->second.silent_since;
  return since < found->second.distrusted_until ? since - kFailedAfter : since;
}

void HedgePolicy::on_overdue(LinkId master, Time now) {
  Master& known = masters_[master];
  if (!known.silent_since) {
    known.silent_since = now;
  }
}

void HedgePolicy::on_sign_of_life(LinkId master, Time now) {
  Master& known = masters_[master];
  if (now - std::exchange(known.silent_since, std::nullopt).value_or(now) >= kFailedAfter) {
    known.distrusted_until = now + kDistrustAfterFailure;
  }
}

void HedgePolicy::on_asked(LinkId master, Time answerable_from) {
  if (Master& known = masters_[master]; !known.unheard_since && !known.silent_since) {
    known.unheard_since = answerable_from;
  }
}

Time HedgePolicy::take_quiet_masters(Time now, std::vector<LinkId>& due) {
  Time next = Time::max();
  for (auto& [link, master] : masters_) {
    if (!master.unheard_since) {
      continue;
    }
    const Duration wait = std::max(kRoundTripsAllowed * usual_round_trip(), least_delay_);
    if (const Time end = *master.unheard_since + wait; now < end) {
      next = std::min(next, end);
    } else {
      master.unheard_since.reset();
      due.push_back(link);
    }
  }
  return next;
}

Duration HedgePolicy::usual_round_trip() {
  if (usual_round_trip_) {
    return *usual_round_trip_;
  }
  absl::InlinedVector<Duration, 8> round_trips;
  for (const auto& [link, master] : masters_) {
    if (master.round_trip != Duration{} && (leaders_.size() < 2 || leaders_.contains(link))) {
      round_trips.push_back(master.round_trip);
    }
  }
  std::ranges::sort(round_trips);
  usual_round_trip_ = round_trips.empty() ? 0s : round_trips[(round_trips.size() - 1) / 2];
  // An idle master's round trip is measured so seldom that it may date from a fault long past.
  const auto lone = leaders_.size() == 1 ? masters_.find(*leaders_.begin()) : masters_.end();
  if (lone != masters_.end() && lone->second.round_trip != Duration{}) {
    usual_round_trip_ = std::min(*usual_round_trip_, lone->second.round_trip);
  }
  return *usual_round_trip_;
}

void HedgePolicy::set_leaders(std::set<LinkId> leaders) {
  leaders_ = std::move(leaders);
  usual_round_trip_.reset();
}

void HedgePolicy::on_answer(LinkId master, Time asked, Time now) {
  on_sign_of_life(master, now);
  const Duration round_trip = now - asked;
  Duration& smoothed = masters_[master].round_trip;
  smoothed += smoothed == Duration{} ? round_trip : (round_trip - smoothed) / kSmoothing;
  usual_round_trip_.reset();
}

}  // namespace poolkv::owner
