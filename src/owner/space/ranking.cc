#include "owner/space/ranking.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstdio>
#include <map>

#include "owner/space/trial.h"

namespace poolkv::owner {
namespace {

constexpr int kMostUses = 7;

int policy() {
  return static_cast<int>(TRIAL(POLICY, 4));
}

size_t age_bucket(Duration age) {
  return std::min<size_t>(63, 2 * std::log2(1 + in_seconds(age) * 1000));
}

double bucket_start(size_t bucket) {
  return (std::exp2(bucket / 2.0) - 1) / 1000;
}

}  // namespace

Ranking::Ranking() {
  weights_.fill(1);
  ratios_.fill(1);
  if (policy() == 3) {
    for (size_t kind = 0; kind < kKinds; ++kind) {
      weights_[kind] = kind >= 2 && kind <= 7 ? TRIAL(SEEN, 3) : 1;
    }
  }
}

uint8_t Ranking::kind_of(const Entry& entry) const {
  if (policy() <= 1) {
    return 0;
  }
  if (policy() == 2 || entry.uses > 1) {
    return policy() == 2 ? entry.uses > 1 : entry.uses;
  }
  const auto [index, length] = entry.position;
  const int features = TRIAL(FEATURES, 4);
  if (features == 0 || length <= 1) {
    return 0;
  }
  if (index + 1 == length) {
    return 1;
  }
  if (features == 3) {
    return 8 + std::min<int>(15, 2 * std::log2(0.5 * (index + length)));
  }
  if (features == 4) {
    return 8 + std::min<int>(7, std::log2(0.5 * (index + length)));
  }
  const unsigned number = features == 1 ? length - 1U : index;
  return 8 +
         std::min<int>(TRIAL(TOP, 7), std::bit_width(number) / static_cast<int>(TRIAL(COARSE, 1)));
}

void Ranking::describe(SlotId slot, protocol::ChainPosition position, uint8_t past_uses) {
  entries_[slot].uses = static_cast<uint8_t>(std::min(kMostUses, past_uses + 1));
  entries_[slot].position = position;
}

void Ranking::touch(SlotId slot, Time now) {
  Entry& entry = entries_[slot];
  entry.uses = static_cast<uint8_t>(std::min(kMostUses, entry.uses + 1));
  entry.visits = std::min(3, entry.visits + 1);
  if (entry.ranked && policy() != 1 && policy() != 2) {
    cells_[entry.kind][age_bucket(now - entry.used)].hits += 1;
    leave(slot);
    enter(slot, now);
  }
}

uint8_t Ranking::uses(SlotId slot) const {
  return entries_[slot].uses;
}

void Ranking::enter(SlotId slot, Time now) {
  Entry& entry = entries_[slot];
  sample(now);
  entry.ranked = true;
  entry.used = now;
  entry.kind = kind_of(entry);
  queues_.push_back(entry.kind, slot);
  const double depth =
      1.0 * entry.position.index / std::max<double>(entry.position.length, TRIAL(SHORT, 16));
  const double penalty = TRIAL(TAIL, 0.25) * depth * margin_ * weights_[entry.kind];
  entry.key = now - duration_cast<Duration>(1s * penalty);
  order_[entry.kind].emplace(entry.key, slot);
  counts_[entry.kind] += 1;
  count_ += 1;
  if (policy() >= 4 && ++since_learning_ > std::max<size_t>(256, count_ / 4)) {
    since_learning_ = 0;
    learn();
  }
}

void Ranking::leave(SlotId slot) {
  if (hand_ == slot) {
    hand_ = queues_.behind(slot);
  }
  entries_[slot].ranked = false;
  order_[entries_[slot].kind].erase({entries_[slot].key, slot});
  queues_.remove(entries_[slot].kind, slot);
  counts_[entries_[slot].kind] -= 1;
  count_ -= 1;
}

void Ranking::sample(Time now) {
  for (int count = 0; count < 4; ++count) {
    cursor_ = (cursor_ + 1) % slots_;
    const Entry& entry = entries_[SlotId{cursor_}];
    if (entry.ranked) {
      cells_[entry.kind][age_bucket(now - entry.used)].seen += 1;
    }
  }
}

void Ranking::learn() {
  std::array<Cell, kAges> all{};
  double seen = 0;
  std::array<double, kAges> raw_seen{};
  for (size_t kind = 0; kind < kKinds; ++kind) {
    const auto& row = cells_[kind];
    for (size_t age = 0; age < kAges; ++age) {
      all[age].hits += row[age].hits;
      all[age].seen += row[age].seen * (TRIAL(COX, 1) ? ratios_[kind] : 1);
      raw_seen[age] += row[age].seen;
      seen += row[age].seen;
    }
  }
  size_t first = 0;
  for (double young = 0;
       first + 1 < kAges && (young += raw_seen[first]) < seen * TRIAL(YOUNG, 0.1);) {
    ++first;
  }
  typical_age_ = bucket_start(first);
  const double prior = TRIAL(PRIOR, 2);
  double power = TRIAL(POWER, 1);
  if (power == 0) {
    // The slope of the hit rate against age, over the older half of what is held.
    double cumulative = 0;
    std::array<Cell, 2> halves{};
    std::array<double, 2> ages{};
    for (size_t age = 0; age < kAges; ++age) {
      const double from = cumulative / seen;
      const double to = (cumulative += raw_seen[age]) / seen;
      const std::array<double, 3> edges{TRIAL(EDGE, 0.5), (1 + TRIAL(EDGE, 0.5)) / 2, 1};
      for (size_t half = 0; half < 2 && to > from; ++half) {
        const double part =
            std::max(0.0, std::min(to, edges[half + 1]) - std::max(from, edges[half])) /
            (to - from);
        halves[half].hits += part * all[age].hits;
        halves[half].seen += part * all[age].seen;
        ages[half] += part * all[age].seen * age * std::log(2) / 2;
      }
    }
    const double fall = std::log((halves[0].hits + 1) / (halves[0].seen + 1) /
                                 ((halves[1].hits + 1) / (halves[1].seen + 1)));
    const double slope =
        fall / (ages[1] / (halves[1].seen + 1) - ages[0] / (halves[0].seen + 1) + 1e-9);
    power = 1 / std::clamp(slope, 1 / TRIAL(PMAX, 2), 1.0);
  }
  std::array<double, kAges> baseline{};
  for (size_t age = 0; age < kAges; ++age) {
    const double guess = age == 0 ? 0 : baseline[age - 1] * 0.7;
    baseline[age] = (all[age].hits + guess * 50) / (all[age].seen + 50);
  }
  for (size_t kind = 0; kind < kKinds; ++kind) {
    double hits = prior;
    double expected = prior;
    for (size_t age = first; age < kAges; ++age) {
      hits += cells_[kind][age].hits;
      expected += cells_[kind][age].seen * all[age].hits / std::max(1.0, all[age].seen);
    }
    ratios_[kind] = hits / expected;
    const double most = TRIAL(MOST, 16);
    weights_[kind] = std::clamp(std::pow(hits / expected, power), 1 / most, TRIAL(UP, 4));
    for (size_t age = 0; age < kAges; ++age) {
      double best = 0;
      double gained = 0;
      double spent = 0;
      for (size_t until = age; until < kAges; ++until) {
        const double width = bucket_start(until + 1) - bucket_start(until);
        gained += width * baseline[until];
        spent += width;
        best = std::max(best, gained / spent);
      }
      density_[kind][age] = best * hits / expected;
    }
  }
  for (size_t kind = 3; TRIAL(MONO, 0) && kind <= 7; ++kind) {
    weights_[kind] = std::max(weights_[kind], weights_[kind - 1] * TRIAL(MONO, 0));
  }
  if (TRIAL(SHARE, 1)) {
    static std::map<const Ranking*, std::array<double, kKinds>> fleet;
    fleet[this] = weights_;
    weights_.fill(1);
    for (const auto& [owner, weights] : fleet) {
      for (size_t kind = 0; kind < kKinds; ++kind) {
        weights_[kind] *= std::pow(weights[kind], 1.0 / fleet.size());
      }
    }
  }
  for (auto& row : cells_) {
    for (Cell& cell : row) {
      cell.hits *= 1 - 1 / TRIAL(MEMORY, 64);
      cell.seen *= 1 - 1 / TRIAL(MEMORY, 64);
    }
  }
  if (TRIAL(SHOW, 0)) {
    for (size_t kind = 0; kind < 16; ++kind) {
      fprintf(stderr, "%.2f ", weights_[kind]);
    }
    fprintf(stderr, "\n");
  }
}

std::optional<SlotId> Ranking::sieve() {
  while (count_ > 0) {
    hand_ = hand_ ? hand_ : queues_.front(0);
    if (std::exchange(entries_[*hand_].visits, 0) == 0) {
      break;
    }
    hand_ = queues_.behind(*hand_);
  }
  return hand_;
}

std::optional<SlotId> Ranking::s3_fifo() {
  while (count_ > 0) {
    const size_t queue = counts_[0] * 10 >= count_ ? 0 : 1;
    const SlotId slot = *queues_.front(queue);
    Entry& entry = entries_[slot];
    if (entry.visits == 0) {
      return slot;
    }
    entry.visits = queue == 0 ? 0 : entry.visits - 1;
    leave(slot);
    enter(slot, entry.used);
  }
  return std::nullopt;
}

std::optional<SlotId> Ranking::least_worth(Time now) {
  if (policy() == 1 || policy() == 2) {
    return policy() == 1 ? sieve() : s3_fifo();
  }
  std::optional<SlotId> worst;
  double worst_score = -1e99;
  for (size_t kind = 0; kind < kKinds; ++kind) {
    if (!order_[kind].empty()) {
      const std::optional slot = order_[kind].begin()->second;
      const Duration age = now - entries_[*slot].key;
      double score = in_seconds(age) / weights_[kind];
      if (policy() == 5) {
        const double at =
            std::min(62.0, std::max(0.0, 2 * std::log2(1 + in_seconds(age) * 1000) - 0.5));
        const auto below = static_cast<size_t>(at);
        score = -std::lerp(density_[kind][below], density_[kind][below + 1], at - below) +
                1e-9 * in_seconds(age);
      }
      if (score > worst_score) {
        worst = slot;
        worst_score = score;
      }
    }
  }
  if (worst) {
    margin_ +=
        (in_seconds(now - entries_[*worst].key) / weights_[entries_[*worst].kind] - margin_) / 256;
  }
  return worst;
}

}  // namespace poolkv::owner
