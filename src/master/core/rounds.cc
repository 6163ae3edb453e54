#include "master/core/rounds.h"

#include <algorithm>

namespace poolkv::master {
namespace {

// Evictions wait for the next round. Where nothing has been proposed for a while there are none to
// expect, and rounds come only as often as consensus wakes the thread anyway.
constexpr Duration kLongestBetweenRounds = 10ms;
constexpr Duration kIdleAfter = 1s;

// An entry costs each of its replicas as much as dozens of commands do. So beyond a burst, rounds
// are kept this far apart for each shard in the last, and the commands share fewer and larger ones.
// But a round that touches few of the led shards would share hardly an entry with the next, so
// entries for this part of them are free.
constexpr size_t kShardsPerFreeEntry = 12;
constexpr Duration kGapPerEntry = 500us;
constexpr Duration kBurstOfEntries = 64 * kGapPerEntry;
constexpr Duration kLongestGap = 8ms;
// A crowded master's rounds are at least kLongestGap apart, and up to this if they are large. Their
// writes and answers then wait as long for a frame anyway.
constexpr Duration kLongestCrowdedGap = 16ms;

// A round that a caller waits for has a second, shorter pace. It lets a small fleet's writes go at
// once, and gains nothing beyond some 30,000 commands a second, where the cores are needed more.
// Longer gaps here give a few per cent of a small fleet's CPU time back, for slower saves.
constexpr Duration kAwaitedGapPerEntry = 200us;
constexpr Duration kAwaitedGapPerCommand = 20us;

Duration usual_gap_after(const Round& round) {
  // Tagged keys make few entries, but a round still costs its frames and syncs. So they count
  // nearly as if they were scattered.
  const size_t blocks = round.commands + round.joined;
  const size_t if_scattered = blocks * round.led / std::max<size_t>(blocks + round.led, 1);
  const size_t entries = std::max(round.proposers, if_scattered);
  const size_t charged = entries - std::min(entries, round.led / kShardsPerFreeEntry);
  return kGapPerEntry * static_cast<int64_t>(charged);
}

Duration awaited_gap_after(const Round& round) {
  return kAwaitedGapPerEntry * static_cast<int64_t>(round.proposers) +
         kAwaitedGapPerCommand * static_cast<int64_t>(round.commands);
}

Time put_off(Time earliest, Duration gap, Time now) {
  return std::clamp(earliest + gap, now - kBurstOfEntries, now + kLongestGap);
}

}  // namespace

bool RoundPacer::begin(Time now) {
  if (now < next_round() && !(is_unfinished_ && now >= earliest_)) {
    return false;
  }
  signals_.awaited.take();
  signals_.hurried.take();
  return true;
}

void RoundPacer::end(const Round& round, bool is_crowded, Time now) {
  is_unfinished_ = round.is_unfinished;
  last_round_ = now;
  last_entry_ = round.proposers > 0 || round.is_unfinished ? now : last_entry_;
  const Duration gap = usual_gap_after(round);
  if (is_crowded && gap > 0s) {
    earliest_if_awaited_ = earliest_ =
        now + std::clamp(awaited_gap_after(round), kLongestGap, kLongestCrowdedGap);
  } else {
    earliest_ = put_off(earliest_, gap, now);
    earliest_if_awaited_ = put_off(earliest_if_awaited_, awaited_gap_after(round), now);
  }
}

Time RoundPacer::next_poll(Time now) const {
  const bool is_asked = signals_.awaited.is_raised() || signals_.hurried.is_raised();
  return is_asked || now <= last_entry_ + kIdleAfter ? next_round() : Time::max();
}

Time RoundPacer::next_round() const {
  if (signals_.awaited.is_raised()) {
    return std::min(earliest_, earliest_if_awaited_);
  }
  return signals_.hurried.is_raised() ? earliest_
                                      : std::max(earliest_, last_round_ + kLongestBetweenRounds);
}

}  // namespace poolkv::master
