#include "master/core/retention/retention_solver.h"

namespace poolkv::master {
namespace {

using protocol::age_bucket_start_seconds;
using protocol::kAgeBuckets;
using protocol::kLongestRetention;

constexpr double kShortestRetention = 0.02;  // In lifetimes.

// Retentions whose gains differ by less than this, in hits for each value, count as equally good.
constexpr double kIndifference = 0.005;
// The share of its hits that a class is charged for being kept e times as long or as briefly as
// LRU would. A chain has blocks of several classes, and those that outlive an earlier one are
// wasted.
constexpr double kCostOfDiffering = 0.025;

double lru_seconds(std::span<const Forecast> forecasts, double memory_bytes) {
  double before = 0;
  for (size_t age = 0; age < kAgeBuckets; ++age) {
    double held = 0;
    for (const Forecast& forecast : forecasts) {
      held += forecast.bytes_per_second * forecast.seconds_held[age];
    }
    if (held > memory_bytes) {
      return std::lerp(age_bucket_start_seconds(age), age_bucket_start_seconds(age + 1),
                       (memory_bytes - before) / (held - before));
    }
    before = held;
  }
  return age_bucket_start_seconds(kAgeBuckets);
}

}  // namespace

RetentionSolver::RetentionSolver(std::span<const Forecast> forecasts, double memory_bytes)
    : lifetime_seconds_(lru_seconds(forecasts, memory_bytes)),
      lifetime_bucket_(protocol::age_bucket(duration_cast<Duration>(lifetime_seconds_ * 1s))) {
  while (options_.size() < kAgeBuckets &&
         age_bucket_start_seconds(options_.size()) <= kLongestRetention * lifetime_seconds_) {
    const double retention = age_bucket_start_seconds(options_.size() + 1) / lifetime_seconds_;
    options_.push_back(std::log(std::max(kShortestRetention, retention)));
  }
  double too_low = 0.01 / lifetime_seconds_;
  double too_high = 100 / lifetime_seconds_;
  while (too_high > 1.01 * too_low) {
    rent_ = std::sqrt(too_low * too_high);
    double held = 0;
    for (const Forecast& forecast : forecasts) {
      if (forecast.bytes_per_second >= 1) {
        held += forecast.bytes_per_second * choose(forecast).seconds_held;
      }
    }
    (held > memory_bytes ? too_low : too_high) = rent_;
  }
  rent_ = too_low;
}

// A soft maximum, so that noise does not throw the choice to and fro.
RetentionSolver::Choice RetentionSolver::choose(const Forecast& forecast) const {
  ByAge gains{};
  for (size_t age = 0; age < options_.size(); ++age) {
    gains[age] = forecast.hits[age] - rent_ * forecast.seconds_held[age] -
                 kCostOfDiffering * forecast.hits[lifetime_bucket_] * std::abs(options_[age]);
  }
  const double best = std::ranges::max(std::span(gains).first(options_.size()));
  double weights = 0;
  Choice sum;
  for (size_t age = 0; age < options_.size(); ++age) {
    const double weight = std::exp((gains[age] - best) / kIndifference);
    weights += weight;
    sum.retention += weight * options_[age];
    sum.seconds_held += weight * forecast.seconds_held[age];
  }
  return {std::exp(sum.retention / weights), sum.seconds_held / weights};
}

}  // namespace poolkv::master
