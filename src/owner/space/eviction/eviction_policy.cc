#include "owner/space/eviction/eviction_policy.h"

#include <algorithm>

namespace poolkv::owner {
namespace {

// Bounds on what a wrong or outdated worth can cost.
constexpr float kLeastWorth = 1.0F / 16;
constexpr float kMostWorth = 4;

// A chain's blocks lie on many owners, which evict at slightly different ages, and the first block
// to go makes all those after it useless. So the end of a long chain is this much of a lifetime
// older than its head.
constexpr double kTailHandicap = 0.25;
constexpr uint16_t kLongChain = 16;

// One read may be reported twice: by the worker's own owner, and a little later by the shard.
constexpr Duration kSameRead = 250ms;

constexpr int kSamplesPerUse = 4;
constexpr size_t kFitsPerTurnover = 4;
constexpr size_t kLeastUsesPerFit = 256;
constexpr int kVictimsInLifetime = 64;

}  // namespace

void EvictionPolicy::reset(SlotId slot) {
  entries_[slot] = {};
  slots_ = std::max(slots_, raw(slot) + 1);
}

void EvictionPolicy::describe(SlotId slot, protocol::ChainPosition position, uint8_t past_uses) {
  entries_[slot].uses = static_cast<uint8_t>(std::min<int>(protocol::kMostUses, past_uses + 1));
  entries_[slot].position = position;
}

void EvictionPolicy::touch(SlotId slot, Time now) {
  Entry& entry = entries_[slot];
  if (!entry.used) {
    return;
  }
  const bool was_ranked = entry.ranked;
  if (was_ranked) {
    leave(slot);
  }
  if (now - *entry.used < std::min(kSameRead, lifetime_ / 8)) {
    restart_age(entry, now);
  } else {
    if (was_ranked) {
      learner_.note_read(entry.kind, now - *entry.used);
    }
    entry.uses = std::min<uint8_t>(protocol::kMostUses, entry.uses + 1);
    use(entry, now);
  }
  if (was_ranked) {
    enter(slot, now);
  }
}

void EvictionPolicy::enter(SlotId slot, Time now) {
  Entry& entry = entries_[slot];
  if (!entry.used) {
    use(entry, now);
  }
  entry.ranked = true;
  oldest_first_[entry.kind].emplace(entry.ages_from, slot);
  ranked_ += 1;
}

void EvictionPolicy::leave(SlotId slot) {
  Entry& entry = entries_[slot];
  entry.ranked = false;
  oldest_first_[entry.kind].erase({entry.ages_from, slot});
  ranked_ -= 1;
}

std::optional<SlotId> EvictionPolicy::least_worth(Time now) {
  std::optional<SlotId> worst;
  Duration worst_age{};
  for (const auto& kind : oldest_first_) {
    if (kind.empty()) {
      continue;
    }
    const SlotId slot = kind.begin()->second;
    const Duration age = age_of(entries_[slot], now);
    if (!worst || age > worst_age) {
      worst = slot;
      worst_age = age;
    }
  }
  if (worst) {
    // An idle night must not hand out handicaps of hours.
    lifetime_ += (std::min(worst_age, 2 * lifetime_ + 1ms) - lifetime_) / kVictimsInLifetime;
  }
  return worst;
}

double EvictionPolicy::life_left(SlotId slot, Time now) const {
  return std::max(0.0, 1 - in_seconds(age_of(entries_[slot], now)) / in_seconds(lifetime_ + 1ms));
}

void EvictionPolicy::go_by(const protocol::ReuseWeights& weights) {
  for (size_t kind = 0; kind < weights.size(); ++kind) {
    weights_[kind] =
        weights[kind] > kLeastWorth ? std::min(weights[kind], kMostWorth) : kLeastWorth;
  }
}

void EvictionPolicy::use(Entry& entry, Time now) {
  entry.used = now;
  entry.kind = class_of(entry.uses, entry.position);
  restart_age(entry, now);
  learn(now);
}

void EvictionPolicy::restart_age(Entry& entry, Time now) const {
  const auto [index, length] = entry.position;
  const double depth = 1.0 * std::min(index, length) / std::max(length, kLongChain);
  entry.ages_from =
      now - duration_cast<Duration>(kTailHandicap * depth * weights_[entry.kind] * lifetime_);
}

// At the pace of its kind.
Duration EvictionPolicy::age_of(const Entry& entry, Time now) const {
  return duration_cast<Duration>((now - entry.ages_from) / double{weights_[entry.kind]});
}

void EvictionPolicy::learn(Time now) {
  for (int count = 0; count < kSamplesPerUse; ++count) {
    next_sample_ = (next_sample_ + 1) % slots_;
    const Entry& sample = entries_[SlotId{next_sample_}];
    if (sample.ranked) {
      learner_.note_seen(sample.kind, now - *sample.used);
    }
  }
  if (++uses_since_fit_ > std::max(kLeastUsesPerFit, ranked_ / kFitsPerTurnover)) {
    uses_since_fit_ = 0;
    learner_.fit();
  }
}

}  // namespace poolkv::owner
