#include "master/core/retention/retention_planner.h"

#include <utility>

#include "base/bytes.h"
#include "master/core/retention/retention_solver.h"
#include "protocol/timing.h"

namespace poolkv::master {
namespace {

using protocol::kFirstOfLaterUse;
using protocol::kFirstOfSecondUse;
using protocol::kPauseClasses;

constexpr double kPlansPerLifetime = 32;
constexpr double kMostSecondsPerPlan = 1;
// A class into which less than this share of the memory enters in a lifetime has no say for others.
constexpr double kRareClass = 0.02;

// A block is of no use without those before it in its chain, which have been used at least as often
// and as lately. So neither one more use nor a shorter pause may shorten a retention.
void keep_prefixes_longest(std::span<float> seconds, std::span<const Forecast> forecasts,
                           double rare_bytes_per_second) {
  for (size_t pause = 0; pause < kPauseClasses; ++pause) {
    float& later = seconds[kFirstOfLaterUse + pause];
    later = std::max(later, seconds[kFirstOfSecondUse + pause]);
  }
  for (const size_t first : {kFirstOfSecondUse, kFirstOfLaterUse}) {
    float least = 0;
    for (size_t number = first + kPauseClasses - 1; number >= first; --number) {
      seconds[number] = std::max(seconds[number], least);
      least = forecasts[number].bytes_per_second > rare_bytes_per_second ? seconds[number] : least;
    }
  }
}

}  // namespace

void RetentionPlanner::add(const protocol::ReuseCounts& counts) {
  evidence_.add(counts);
  has_news_ |= !counts.entered.empty();
  for (const auto [reuse_class, kib] : counts.entered) {
    new_bytes_ += reuse_class < kFirstOfSecondUse ? 1.0 * kib * kKiB : 0;
  }
}

bool RetentionPlanner::is_due(Time now) const {
  const Duration since = now - evidence_.last_forecast();
  return has_news_ && since >= protocol::kRenewalInterval &&
         in_seconds(since) >= std::min(kMostSecondsPerPlan, plan_.lru_seconds / kPlansPerLifetime);
}

void RetentionPlanner::replan(uint64_t evictable_bytes, Time now) {
  const double elapsed = in_seconds(now - evidence_.last_forecast());
  const auto memory_bytes = static_cast<double>(std::max(evictable_bytes, kMiB));
  const std::vector<Forecast> forecasts = evidence_.forecast(memory_bytes, now);
  const RetentionSolver solver(forecasts, memory_bytes);
  const double lifetime = solver.lifetime_seconds();
  for (size_t number = 0; number < forecasts.size(); ++number) {
    // Half of the way, since a class that is cut short for one moment is gone for good.
    const double before = plan_.lru_seconds > 0 ? plan_.seconds[number] / plan_.lru_seconds : 1;
    const double retention = (before + solver.retention(forecasts[number])) / 2;
    plan_.seconds[number] = static_cast<float>(retention * lifetime);
  }
  keep_prefixes_longest(plan_.seconds, forecasts, kRareClass * memory_bytes / lifetime);
  plan_.lru_seconds = static_cast<float>(lifetime);
  // After a quiet spell the lifetime seems to be hours, and so would take hours to be corrected.
  // But one has certainly passed once new keys have filled the memory.
  evidence_.fade(std::max(elapsed / lifetime, std::exchange(new_bytes_, 0) / memory_bytes));
  has_news_ = false;
}

protocol::RetentionPlan RetentionPlanner::plan(Time now) const {
  protocol::RetentionPlan plan = plan_;
  plan.clock = now;
  return plan;
}

}  // namespace poolkv::master
