#include "consensus/election/lag.h"

#include <algorithm>

#include "consensus/timing.h"

namespace poolkv::consensus {
namespace {

constexpr Duration kLongestBurst = 2s;
// Near the knee a little more load makes much more lag, and an heir must have room for a group.
constexpr int kMuchBetter = 8;
// The owners see only their best round trips, which a master that is run in scraps still has.
constexpr int kRoundsForAWrite = 4;
constexpr Duration kHealthyLateness = 10ms;
constexpr Duration kLongestLateness = 300ms;

// It doubles with each relapse, since the only way to tell that a master is well is to try it.
constexpr Duration kShortestMemory = 20s;
constexpr Duration kLongestMemory = 320s;

}  // namespace

void Lag::set(Duration lag, Time now) {
  current_ = lag + kRoundsForAWrite * usual_lateness_;
  usual_ += (current_ - usual_) / 16;
  if (current_ < kHarmful) {
    next_relief_.reset();
  } else if (!next_relief_) {
    next_relief_ = now + kLongestBurst;
  }
}

void Lag::note_lateness(Duration lateness, Time now) {
  // By the time that it stands for, since a starved master has few ticks. One stall is no habit.
  lateness = std::min(lateness, kLongestLateness);
  usual_lateness_ += (lateness - usual_lateness_) * (1 + lateness / kTick) / 32;
  if (now < forgotten_at_ && usual_lateness_ > kHealthyLateness) {
    forgotten_at_ = std::max(forgotten_at_, now + kShortestMemory / 4);
  }
}

Duration Lag::reputed(Time now) const {
  return std::max({current_, usual_, now < forgotten_at_ ? remembered_ : 0s});
}

bool Lag::calls_for_relief(Duration heirs_lag, Time now) const {
  return next_relief_ && now >= *next_relief_ &&
         kMuchBetter * heirs_lag < std::min(current_, usual_);
}

void Lag::on_relief(Time now) {
  if (now >= forgotten_at_) {
    const bool is_relapse = now < forgotten_at_ + kLongestMemory;
    memory_ = std::clamp(is_relapse ? 2 * memory_ : 0s, kShortestMemory, kLongestMemory);
  }
  remembered_ = current_;
  forgotten_at_ = now + memory_;
  // One group may be enough, and that takes a while to show. With a gross lag it will not be.
  next_relief_ = now + kLongestBurst / std::clamp<int64_t>(current_ / kHarmful, 1, 10);
}

}  // namespace poolkv::consensus
