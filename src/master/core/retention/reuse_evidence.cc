#include "master/core/retention/reuse_evidence.h"

#include "base/bytes.h"

namespace poolkv::master {
namespace {

using protocol::age_bucket_start_seconds;
using protocol::kAgeBuckets;

// In lifetimes. How a class behaves changes slowly, but a flood changes the mix at once.
constexpr double kBehaviourFades = 32;
constexpr double kMixFades = 0.5;

// A class is taken to be like the average until its reuses, found or expected, amount to this share
// of the memory. It takes more to show that they also come at other ages than the average's.
constexpr double kPriorForRate = 0.01;
constexpr double kPriorForShape = 0.03;

struct LifeTable {
  ByAge reused{};
  ByAge at_risk{};
  double rate = 1;  // Of its reuses, against the average at the same age.
};

// The chance that an average value is reused in each bucket, if it was not before. This and the
// classes' rates are a proportional hazards model.
ByAge fit_average_hazard(std::vector<LifeTable>& tables, double prior) {
  ByAge hazard{};
  for (int round = 0; round < 4; ++round) {
    for (size_t age = 0; age < kAgeBuckets; ++age) {
      double reused = age > 0 ? prior * hazard[age - 1] : 0;
      double at_risk = prior;
      for (const LifeTable& table : tables) {
        reused += table.reused[age];
        at_risk += table.at_risk[age] * table.rate;
      }
      hazard[age] = reused / at_risk;
    }
    for (LifeTable& table : tables) {
      double found = prior;
      double expected = prior;
      for (size_t age = 0; age < kAgeBuckets; ++age) {
        found += table.reused[age];
        expected += table.at_risk[age] * hazard[age];
      }
      table.rate = found / expected;
    }
  }
  return hazard;
}

// The model's, corrected by what the class itself has shown at this age and next to it.
double hazard_at(size_t age, const LifeTable& table, const ByAge& average, double prior) {
  double found = prior;
  double expected = prior;
  for (size_t near = std::max<size_t>(age, 1) - 1; near < std::min(age + 2, kAgeBuckets); ++near) {
    const double weight = near == age ? 1 : 0.5;
    found += weight * table.reused[near];
    expected += weight * table.at_risk[near] * average[near] * table.rate;
  }
  return std::min(1.0, average[age] * table.rate * found / expected);
}

Forecast project(const LifeTable& table, const ByAge& average_hazard, double prior) {
  Forecast forecast;
  double unread = 1;
  double seconds_held = 0;
  for (size_t age = 0; age < kAgeBuckets; ++age) {
    const double hazard = hazard_at(age, table, average_hazard, prior);
    const double width = age_bucket_start_seconds(age + 1) - age_bucket_start_seconds(age);
    seconds_held += unread * (1 - hazard / 2) * width;
    unread *= 1 - hazard;
    forecast.hits[age] = 1 - unread;
    forecast.seconds_held[age] = seconds_held;
  }
  return forecast;
}

}  // namespace

void ReuseEvidence::add(const protocol::ReuseCounts& counts) {
  for (const auto [reuse_class, kib] : counts.entered) {
    if (reuse_class < counts_.size()) {
      counts_[reuse_class].entered += 1.0 * kib * kKiB;
      counts_[reuse_class].entered_lately += 1.0 * kib * kKiB;
    }
  }
  for (const auto [reuse_class, age, kib] : counts.reused) {
    if (reuse_class < counts_.size() && age < kAgeBuckets) {
      counts_[reuse_class].reused[age] += 1.0 * kib * kKiB;
    }
  }
}

std::vector<Forecast> ReuseEvidence::forecast(double memory_bytes, Time now) {
  lately_seconds_ += in_seconds(now - last_forecast());
  take_snapshot(now);
  std::vector<LifeTable> tables;
  for (size_t number = 0; number < counts_.size(); ++number) {
    tables.push_back({counts_[number].reused, at_risk(number)});
  }
  const ByAge average_hazard = fit_average_hazard(tables, kPriorForRate * memory_bytes);
  std::vector<Forecast> forecasts;
  for (size_t number = 0; number < counts_.size(); ++number) {
    forecasts.push_back(project(tables[number], average_hazard, kPriorForShape * memory_bytes));
    forecasts.back().bytes_per_second = counts_[number].entered_lately / lately_seconds_;
  }
  return forecasts;
}

void ReuseEvidence::fade(double lifetimes) {
  const double slowly = std::exp(-lifetimes / kBehaviourFades);
  const double soon = std::exp(-lifetimes / kMixFades);
  lately_seconds_ *= soon;
  for (Counts& counts : counts_) {
    counts.entered *= slowly;
    counts.entered_lately *= soon;
    for (double& bytes : counts.reused) {
      bytes *= slowly;
    }
  }
}

void ReuseEvidence::take_snapshot(Time now) {
  history_.push_front({now});
  std::ranges::transform(counts_, history_.front().entered.begin(), &Counts::entered);
  // About one for each age bucket is enough.
  for (size_t index = 1; index + 1 < history_.size(); ++index) {
    const Time newer = history_[index - 1].taken;
    if (newer - history_[index + 1].taken < (now - newer) / 3) {
      history_.erase(history_.begin() + static_cast<std::ptrdiff_t>(index));
    }
  }
}

// The bytes that have reached each age unread. The reuses counted at an age are of values that
// entered at least that long ago, so they are set against the count as it stood then.
ByAge ReuseEvidence::at_risk(size_t reuse_class) const {
  const ByAge& reused = counts_[reuse_class].reused;
  const auto age_of = [&](size_t at) { return in_seconds(last_forecast() - history_[at].taken); };
  ByAge bytes = reused;
  double unread = 1;
  size_t older = 1;
  for (size_t age = 0; age < kAgeBuckets; ++age) {
    const double middle = (age_bucket_start_seconds(age) + age_bucket_start_seconds(age + 1)) / 2;
    while (older < history_.size() && age_of(older) < middle) {
      ++older;
    }
    if (older == history_.size()) {
      break;
    }
    const double entered =
        std::lerp(history_[older - 1].entered[reuse_class], history_[older].entered[reuse_class],
                  (middle - age_of(older - 1)) / (age_of(older) - age_of(older - 1)));
    bytes[age] = std::max(reused[age], entered * unread);
    unread = std::max(0.0, unread - reused[age] / std::max(1.0, entered));
  }
  return bytes;
}

}  // namespace poolkv::master
