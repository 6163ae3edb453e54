#include "master/core/frontend/load_shedder.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "base/bytes.h"
#include "master/core/admission.h"

namespace poolkv::master {
namespace {

// A longer lap finds more in each socket and answers it with one frame, so a thread gets more done
// as it falls behind. Where that gain has run out, half of the saves go before any read does.
constexpr Duration kAllSavesUpTo = 100ms;
constexpr Duration kHalfOfSavesFrom = 200ms;
// A lap that overruns though its reads have been cut short is full of writes.
constexpr Duration kHalfOfSavesUpTo = 275ms;
constexpr Duration kNoSavesFrom = 400ms;

// Whoever comes first may use this much of a lap. The links have equal shares of the rest.
constexpr Duration kAllReadsUpTo = 150ms;

// Refusals take time too, and at many times what a thread can serve they are much of its lap. So
// reads stop earlier by as much as laps have overrun, up to this.
constexpr Duration kMostOverrun = 125ms;

// In a frame with fewer, the frame itself costs more than they do.
constexpr int kReadsThatShowTheirCost = 16;
// Until there have been such frames, or the first of an overload would seem to cost nothing.
constexpr int kReadsForAFirstGuess = 4;

constexpr int kStallsByChance = 2;  // In one lap.

static_assert(kAllReadsUpTo < LoadShedder::kLongestLap &&
              LoadShedder::kLongestLap < kHalfOfSavesUpTo);

Percent saves_for(Duration lap) {
  return std::midpoint(admitted_after(lap, kAllSavesUpTo, kHalfOfSavesFrom),
                       admitted_after(lap, kHalfOfSavesUpTo, kNoSavesFrom));
}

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
  const int enough = last_read_costs_.back() > 0s ? kReadsThatShowTheirCost : kReadsForAFirstGuess;
  if (const int reads = std::exchange(reads_in_frame_, 0); reads >= enough) {
    std::shift_right(last_read_costs_.begin(), last_read_costs_.end(), 1);
    last_read_costs_.front() = frame / reads;
  }
}

// The clock is read only between frames, so within one the lap's length goes by what reads have
// lately cost.
bool LoadShedder::admit_reads(size_t count) {
  const bool is_admitted = length_ + reads_in_frame_ * read_cost() <= reads_until_;
  reads_in_frame_ += is_admitted ? static_cast<int>(count) : 0;
  (is_admitted ? served_ : refused_) += count;
  return is_admitted;
}

// The other half lose the share that reads have lost. Any more would leave a lasting overload with
// nothing to find.
void LoadShedder::end_lap() {
  overrun_ = std::clamp<Duration>(overrun_ + length_ - kLongestLap, 0s, kMostOverrun);
  const Percent room = saves_for(length_);
  admitted_saves_ = refused_ > 0 ? room * served_ / (served_ + refused_) : room;
  ++lap_;
  length_ = 0s;
  visits_ = served_ = refused_ = 0;
  stalls_ = 0;
}

Percent LoadShedder::admitted_saves() const {
  return std::min(admitted_saves_, saves_for(length_));
}

}  // namespace poolkv::master
