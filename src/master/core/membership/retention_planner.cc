#include "master/core/membership/retention_planner.h"

#include <ranges>

#include "base/bytes.h"
#include "protocol/timing.h"

namespace poolkv::master {
namespace {

using protocol::age_bucket_start_seconds;
using protocol::kAgeBuckets;
using ByAge = std::array<double, kAgeBuckets>;

double env(const char* n, double d) { auto* s = getenv(n); return s ? atof(s) : d; }
// Spans of time, in lifetimes. A lifetime is how long LRU would keep a value.
const double kEvidenceFades = env("FADE", 32);
const double kMixFades = env("AF", 0.5);
const double kShortestRetention = env("WMIN", 0.02);
const double kLongestRetention = env("WMAX", 4);  // Shards remember evicted keys for about this long.
constexpr double kReplanAfter = 1.0 / 32;

// A class is taken to be like the average until its reuses, found or expected, amount to this share
// of the memory. It takes more to show that they also come at other ages than the average's.
const double kPriorForRate = env("PRIOR", 0.01);
const double kPriorForShape = env("NP", 0.03);

// Retentions whose gains differ by less than this, in hits for each value, count as equally good.
const double kIndifference = env("TEMP", 0.005);
// What it costs, in the same unit, to keep a class e times as long or as briefly as LRU would. The
// blocks of one chain may be of several classes, and those that outlive an earlier one are wasted.
const double kCostOfDiffering = env("KAPPA", 0.003);
const double kRel = env("REL", 0.02), kPR = env("PR", 1), kMono = env("MONO", 3), kBoost = env("BOOST", 1);
const double kEwma = env("EWMA", 0.5);

// What is known of one class, and what would come of keeping it to the end of each age bucket.
struct Class {
  size_t number = 0;
  double bytes_per_second = 0;
  ByAge reused{};
  ByAge at_risk{};
  double rate = 1;  // Of its reuses, against the average at the same age.
  ByAge hits{};
  ByAge seconds_held{};
};

// The chance that an average value is reused in each bucket, if it was not before. This and the
// classes' rates are a proportional hazards model.
ByAge fit_average_hazard(std::vector<Class>& classes, double prior) {
  ByAge hazard{};
  for (int round = 0; round < 4; ++round) {
    for (size_t age = 0; age < kAgeBuckets; ++age) {
      double reused = age > 0 ? prior * hazard[age - 1] : 0;
      double at_risk = prior;
      for (const Class& each : classes) {
        reused += each.reused[age];
        at_risk += each.at_risk[age] * each.rate;
      }
      hazard[age] = reused / at_risk;
    }
    for (Class& each : classes) {
      double found = prior * (each.number >= 64 ? kPR : 1);
      double expected = found;
      for (size_t age = 0; age < kAgeBuckets; ++age) {
        found += each.reused[age];
        expected += each.at_risk[age] * hazard[age];
      }
      each.rate = found / expected;
    }
  }
  return hazard;
}

void project(Class& each, const ByAge& average_hazard, double prior) {
  double unread = 1;
  double seconds_held = 0;
  for (size_t age = 0; age < kAgeBuckets; ++age) {
    double found = prior;
    double expected = prior;
    for (size_t near = std::max<size_t>(age, 1) - 1; near < std::min(age + 2, kAgeBuckets); ++near) {
      const double weight = near == age ? 1 : 0.5;
      found += weight * each.reused[near];
      expected += weight * each.at_risk[near] * average_hazard[near] * each.rate;
    }
    const double hazard = std::min(1.0, average_hazard[age] * each.rate * found / expected);
    const double width = age_bucket_start_seconds(age + 1) - age_bucket_start_seconds(age);
    seconds_held += unread * (1 - hazard / 2) * width;
    unread *= 1 - hazard;
    each.hits[age] = 1 - unread;
    each.seconds_held[age] = seconds_held;
  }
}

// The one retention for all classes that fills the memory.
double lru_seconds(const std::vector<Class>& classes, double bytes) {
  double before = 0;
  for (size_t age = 0; age < kAgeBuckets; ++age) {
    double held = 0;
    for (const Class& each : classes) {
      held += each.bytes_per_second * each.seconds_held[age];
    }
    if (held > bytes) {
      return std::lerp(age_bucket_start_seconds(age), age_bucket_start_seconds(age + 1),
                       (bytes - before) / (held - before));
    }
    before = held;
  }
  return age_bucket_start_seconds(kAgeBuckets);
}

// Memory is rented out by the second, and each class is kept for as long as gives it the most hits
// beyond its rent.
class Market {
 public:
  struct Choice {
    double retention = 0;  // In lifetimes.
    double seconds_held = 0;
  };

  explicit Market(double lifetime) : lifetime_(lifetime) {
    while (options_.size() < kAgeBuckets &&
           age_bucket_start_seconds(options_.size()) <= kLongestRetention * lifetime) {
      const double retention = age_bucket_start_seconds(options_.size() + 1) / lifetime;
      options_.push_back(std::log(std::max(kShortestRetention, retention)));
    }
  }

  // Sets the rent at which the classes just fill the memory.
  void clear(const std::vector<Class>& classes, double bytes) {
    double low = -std::log(100 * lifetime_);
    double high = -std::log(lifetime_ / 100);
    for (int step = 0; step < 12; ++step) {
      const double middle = (low + high) / 2;
      rent_ = std::exp(middle);
      double held = 0;
      for (const Class& each : classes) {
        held += each.bytes_per_second * choose(each).seconds_held;
      }
      (held > bytes ? low : high) = middle;
    }
    rent_ = std::exp(low);
  }

  // A soft maximum, so that noise does not throw the choice to and fro.
  Choice choose(const Class& each) const {
    ByAge gains{};
    for (size_t age = 0; age < options_.size(); ++age) {
      gains[age] = each.hits[age] * (each.number >= 80 ? kBoost : 1) - kRel * each.hits[protocol::age_bucket(duration_cast<Duration>(lifetime_ * 1s))] * std::abs(options_[age]) - rent_ * each.seconds_held[age] -
                   kCostOfDiffering * std::abs(options_[age]);
    }
    const double best = *std::max_element(gains.begin(), gains.begin() + std::ssize(options_));
    double weights = 0;
    Choice sum;
    for (size_t age = 0; age < options_.size(); ++age) {
      const double weight = std::exp((gains[age] - best) / kIndifference);
      weights += weight;
      sum.retention += weight * options_[age];
      sum.seconds_held += weight * each.seconds_held[age];
    }
    return {std::exp(sum.retention / weights), sum.seconds_held / weights};
  }

 private:
  double lifetime_;
  std::vector<double> options_;  // For each age bucket, the logarithm of its end in lifetimes.
  double rent_ = 0;              // In hits a second.
};

}  // namespace

RetentionPlanner::RetentionPlanner(Time now) : history_{{now}} {}

void RetentionPlanner::add(const protocol::ReuseCounts& counts) {
  for (const auto [reuse_class, kib] : counts.entered) {
    if (reuse_class < evidence_.size()) {
      evidence_[reuse_class].entered += 1.0 * kib * kKiB;
      evidence_[reuse_class].entered_lately += 1.0 * kib * kKiB;
      has_news_ = true;
    }
  }
  for (const auto [reuse_class, age, kib] : counts.reused) {
    if (reuse_class < evidence_.size() && age < kAgeBuckets) {
      evidence_[reuse_class].reused[age] += 1.0 * kib * kKiB;
    }
  }
}

bool RetentionPlanner::is_due(Time now) const {
  const Duration since = now - history_.front().taken;
  return has_news_ && since >= protocol::kRenewalInterval &&
         in_seconds(since) >= std::min(1.0, kReplanAfter * plan_.lru_seconds);
}

void RetentionPlanner::replan(uint64_t evictable_bytes, Time now) {
  const double elapsed = in_seconds(now - history_.front().taken);
  const auto bytes = static_cast<double>(std::max(evictable_bytes, kMiB));
  has_news_ = false;
  lately_seconds_ += elapsed;
  take_snapshot(now);

  std::vector<Class> classes;
  for (size_t number = 0; number < evidence_.size(); ++number) {
    if (const Evidence& evidence = evidence_[number]; evidence.entered >= 1) {
      classes.push_back({number, evidence.entered_lately / lately_seconds_, evidence.reused,
                         at_risk(number, now)});
    }
  }
  // A class that is not in use is planned as an average one.
  classes.push_back({.number = evidence_.size()});
  const ByAge average_hazard = fit_average_hazard(classes, kPriorForRate * bytes);
  for (Class& each : classes) {
    project(each, average_hazard, kPriorForShape * bytes);
  }

  const double lifetime = lru_seconds(classes, bytes);
  Market market(lifetime);
  market.clear(classes, bytes);
  if (int(kMono) & 4) for (size_t u : {64, 80}) {
    struct Pool { Class c; std::vector<Class*> m; double r; };
    std::vector<Pool> st;
    for (Class& c : classes) if (c.number >= u && c.number < u + 16) {
      Pool q{c, {&c}, market.choose(c).retention};
      while (!st.empty() && st.back().r < q.r) {
        Pool b = st.back(); st.pop_back();
        double w = (b.c.bytes_per_second + 1) / (b.c.bytes_per_second + q.c.bytes_per_second + 2);
        for (size_t a = 0; a < kAgeBuckets; ++a) { q.c.hits[a] = std::lerp(q.c.hits[a], b.c.hits[a], w); q.c.seconds_held[a] = std::lerp(q.c.seconds_held[a], b.c.seconds_held[a], w); }
        q.c.bytes_per_second += b.c.bytes_per_second; q.m.insert(q.m.end(), b.m.begin(), b.m.end()); q.r = market.choose(q.c).retention;
      }
      st.push_back(q);
    }
    for (auto& q : st) for (Class* c : q.m) { c->hits = q.c.hits; c->seconds_held = q.c.seconds_held; }
    market.clear(classes, bytes);
  }
  auto next = classes.begin();
  const double average = market.choose(classes.back()).retention;
  for (size_t number = 0; number < evidence_.size(); ++number) {
    const double retention = next->number == number ? market.choose(*next++).retention : average;
    const double before = plan_.lru_seconds > 0 ? plan_.seconds[number] / plan_.lru_seconds : 1;
    plan_.seconds[number] = static_cast<float>(std::lerp(before, retention, kEwma) * lifetime);
  }
  auto& sec = plan_.seconds;
  if (int(kMono) & 1) for (int g = 0; g < 16; ++g) sec[80 + g] = std::max(sec[80 + g], sec[64 + g]);
  if (int(kMono) & 2) for (int u : {64, 80}) { float m = 0; for (int g = 15; g >= 0; --g) { if (evidence_[u + g].entered_lately / lately_seconds_ * lifetime > bytes / 50) m = std::max(m, sec[u + g]); sec[u + g] = std::max(m, sec[u + g]); } }
  plan_.lru_seconds = static_cast<float>(lifetime);
  if (getenv("V")) { printf("%.1f L=%.2f ", in_seconds(now.time_since_epoch()), lifetime); for (auto& c : classes) if (c.bytes_per_second * lifetime > bytes / 50) printf("%zu:%.2f ", c.number, plan_.seconds[c.number]); puts(""); }
  fade(elapsed);
}

protocol::RetentionPlan RetentionPlanner::plan(Time now) const {
  protocol::RetentionPlan plan = plan_;
  plan.clock = now;
  return plan;
}

void RetentionPlanner::take_snapshot(Time now) {
  history_.push_front({now});
  for (size_t number = 0; number < evidence_.size(); ++number) {
    history_.front().entered[number] = static_cast<float>(evidence_[number].entered);
  }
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
RetentionPlanner::ByAge RetentionPlanner::at_risk(size_t reuse_class, Time now) const {
  const ByAge& reused = evidence_[reuse_class].reused;
  const auto age_of = [&](size_t index) { return in_seconds(now - history_[index].taken); };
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

void RetentionPlanner::fade(double seconds) {
  const double lifetimes = seconds / plan_.lru_seconds;
  const double slowly = std::exp(-lifetimes / kEvidenceFades);
  const double soon = std::exp(-lifetimes / kMixFades);
  lately_seconds_ *= soon;
  for (Evidence& evidence : evidence_) {
    evidence.entered *= slowly;
    evidence.entered_lately *= soon;
    for (double& bytes : evidence.reused) {
      bytes *= slowly;
    }
  }
}

}  // namespace poolkv::master
