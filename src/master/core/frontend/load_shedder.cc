#include "master/core/frontend/load_shedder.h"

#include <algorithm>
#include <utility>

#include "base/bytes.h"
#include "master/core/admission.h"

namespace poolkv::master {
namespace {

// A longer lap finds more in each socket and answers it with one frame, so a thread gets more done
// as it falls behind. Saves are shed only where that gain has run out, and then by degrees.
constexpr Duration kAllSavesUpTo = 90ms;
constexpr Duration kNoSavesFrom = 140ms;

// Whoever comes first may use this much of a lap. The links have equal shares of the rest.
constexpr Duration kAllReadsUpTo = 150ms;

// Refusals take time too, and at many times what a thread can serve they are much of its lap. So
// reads stop earlier by as much as laps have overrun, up to this.
constexpr Duration kMostOverrun = 125ms;

// In a frame with fewer, the frame itself costs more than they do.
constexpr int kReadsThatShowTheirCost = 16;

constexpr int kStallsByChance = 2;  // In one lap.

static_assert(kNoSavesFrom < kAllReadsUpTo && kAllReadsUpTo < LoadShedder::kLongestLap);

}  // namespace

void LoadShedder::begin_visit(uint64_t& last_lap, size_t links, Time now) {
  begin_frame(now);
  if (last_lap == lap_) {
    end_lap();
  }
  last_lap = lap_;
  visits_ = std::min(visits_ + 1, links);
  reads_until_ = kAllReadsUpTo + (kLongestLap - kAllReadsUpTo) * visits_ / links - overrun_;
}

void LoadShedder::begin_frame(Time now, size_t bytes) {
  end_round(now);
  frame_began_ = now;
  longest_frame_ = kLongestFrame * static_cast<int>(1 + bytes / kKiB);
}

void LoadShedder::end_round(Time now) {
  const Time began = std::exchange(frame_began_, std::nullopt).value_or(now);
  Duration frame = std::clamp<Duration>(now - began, 0s, std::max(longest_frame_, kLongestLap));
  if (frame > longest_frame_ && stalls_++ < kStallsByChance) {
    frame = longest_frame_;
  }
  length_ += frame;
  if (const int reads = std::exchange(reads_in_frame_, 0); reads >= kReadsThatShowTheirCost) {
    std::shift_right(last_read_costs_.begin(), last_read_costs_.end(), 1);
    last_read_costs_.front() = frame / reads;
  }
}

// The median lap counts, since one long lap is no overload. But no save is worth a refused read.
void LoadShedder::end_lap() {
  overrun_ = std::clamp<Duration>(overrun_ + length_ - kLongestLap, 0s, kMostOverrun);
  last_lengths_[lap_++ % last_lengths_.size()] = std::exchange(length_, 0s);
  visits_ = 0;
  stalls_ = 0;
  std::array lengths = last_lengths_;
  std::ranges::sort(lengths);
  const auto [shortest, median, longest] = lengths;
  admitted_saves_ =
      longest > kAllReadsUpTo ? Percent{0} : admitted_after(median, kAllSavesUpTo, kNoSavesFrom);
}

}  // namespace poolkv::master
