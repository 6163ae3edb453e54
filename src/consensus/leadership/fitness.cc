#include "consensus/leadership/fitness.h"

#include <algorithm>
#include <utility>

#include "consensus/timing.h"

namespace poolkv::consensus {
namespace {

constexpr Duration kLateTick = 2 * kTick;
constexpr Duration kStarvedDebt = 200ms;
constexpr Duration kMostDebtForOneTick = kStarvedDebt / 2;  // So no single stall is enough.
constexpr Duration kMostDebt = 1s;
constexpr Duration kLongerThanLuck = 2s;

// A master that leads nothing may only look well, and the only test is to try it again.
constexpr Duration kFirstHoldDown = 5s;
constexpr int kHoldDownGrowth = 4;
constexpr Duration kForgivenAfter = 60s;  // Of being steady.

constexpr Duration kBetweenSnapshots = 2s;  // At most, for a master that is being filled.

}  // namespace

// A tick is also late behind the master's own work, which would be as late on any other. Such a
// master has had at least half a core meanwhile.
void Fitness::on_tick(Duration lateness, Duration cpu_time, Time now) {
  const Duration used = cpu_time - std::exchange(cpu_time_, cpu_time);
  was_kept_waiting_ = lateness > kLateTick && 2 * used < kTick + lateness;
  const Duration owed = was_kept_waiting_ ? std::min(lateness, kMostDebtForOneTick) : -kTick / 2;
  debt_ = std::clamp<Duration>(debt_ + owed, 0s, kMostDebt);
  if (was_kept_waiting_) {
    gets_its_cores_from_ = now + kLongerThanLuck;
  }
  if (is_starved()) {
    starved_since_ = was_starved_lately(now) ? starved_since_ : now;
    starved_lately_until_ = now + kMostPatience;
  }
}

void Fitness::on_relieved(Time now) {
  if (hold_down_ == 0s || now >= held_down_until_ + kForgivenAfter) {
    hold_down_ = kFirstHoldDown;
  } else if (now >= held_down_until_) {
    hold_down_ = std::min(kHoldDownGrowth * hold_down_, kLongestHoldDown);
  }
  held_down_until_ = now + hold_down_;
}

void Fitness::on_failed_as_transfer_target(Time now) {
  on_relieved(now);
  failed_as_transfer_target_until_ = held_down_until_;
}

void Fitness::on_catching_up(Time now) {
  catching_up_until_ = now + kBetweenSnapshots;
}

Duration Fitness::least_patience() const {
  return std::clamp<Duration>(4 * (debt_ - kStarvedDebt), 0s, kMostPatience);
}

bool Fitness::is_steady(Time now) const {
  return debt_ == 0s && now >= std::max(held_down_until_, catching_up_until_);
}

bool Fitness::is_starved() const {
  return was_kept_waiting_ && debt_ > kStarvedDebt;
}

}  // namespace poolkv::consensus
