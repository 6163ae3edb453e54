#include "owner/space/ranking.h"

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

void Ranking::reset(SlotId slot) {
  entries_[slot] = {};
  slots_ = std::max(slots_, raw(slot) + 1);
}

void Ranking::describe(SlotId slot, protocol::ChainPosition position, uint8_t past_uses) {
  entries_[slot].uses = static_cast<uint8_t>(std::min<int>(protocol::kMostUses, past_uses + 1));
  entries_[slot].position = position;
}

void Ranking::touch(SlotId slot, Time now) {
  Entry& entry = entries_[slot];
  if (!entry.used ||
      now - *entry.used < std::min(kSameRead, duration_cast<Duration>(lifetime_ / KNOB(SAME, 8)))) {
    return;
  }
  const bool was_ranked = entry.ranked;
  if (was_ranked) {
    learner_.note_read(entry.kind, now - *entry.used);
    leave(slot);
  }
  entry.uses = std::min<uint8_t>(protocol::kMostUses, entry.uses + 1);
  use(entry, now);
  if (was_ranked) {
    enter(slot, now);
  }
}

void Ranking::enter(SlotId slot, Time now) {
  Entry& entry = entries_[slot];
  if (!entry.used) {
    use(entry, now);
  }
  entry.ranked = true;
  oldest_first_[entry.kind].emplace(entry.ages_from, slot);
  ranked_ += 1;
}

void Ranking::leave(SlotId slot) {
  Entry& entry = entries_[slot];
  entry.ranked = false;
  oldest_first_[entry.kind].erase({entry.ages_from, slot});
  ranked_ -= 1;
}

std::optional<SlotId> Ranking::least_worth(Time now) {
  const std::optional<SlotId> worst = oldest(now);
  if (worst) {
    // An idle night must not hand out handicaps of hours.
    const Duration age = std::min(age_of(*worst, now), 2 * lifetime_ + 1ms);
    lifetime_ += (age - lifetime_) / kVictimsInLifetime;
  }
  return worst;
}

double Ranking::ripeness(SlotId slot, Time now) const {
  return in_seconds(age_of(slot, now)) / in_seconds(age_of(*oldest(now), now) + 1ms);
}

std::vector<SlotId> Ranking::ripe(double least, Time now) const {
  std::vector<SlotId> slots;
  const std::optional<SlotId> worst = oldest(now);
  const auto least_age = worst ? least * (age_of(*worst, now) + 1ms) : 0s;
  for (const auto& kind : oldest_first_) {
    size_t count = 0;
    for (const auto& [ages_from, slot] : kind) {
      if (++count > KNOB(RIPEK, 64) || age_of(slot, now) < least_age) {
        break;
      }
      slots.push_back(slot);
    }
  }
  return slots;
}

// At the pace of its kind.
Duration Ranking::age_of(SlotId slot, Time now) const {
  const Entry& entry = entries_[slot];
  return duration_cast<Duration>((now - entry.ages_from) / double{worths_[entry.kind]});
}

std::optional<SlotId> Ranking::oldest(Time now) const {
  std::optional<SlotId> worst;
  for (const auto& kind : oldest_first_) {
    if (!kind.empty() && (!worst || age_of(kind.begin()->second, now) > age_of(*worst, now))) {
      worst = kind.begin()->second;
    }
  }
  return worst;
}

void Ranking::go_by(const protocol::Worths& worths) {
  for (size_t kind = 0; kind < worths.size(); ++kind) {
    worths_[kind] = KNOB(FLAT, 0)                ? 1
                    : worths[kind] > kLeastWorth ? std::min(worths[kind], kMostWorth)
                                                 : kLeastWorth;
  }
}

void Ranking::use(Entry& entry, Time now) {
  entry.used = now;
  entry.kind = kind_of(entry.uses, entry.position);
  const auto [index, length] = entry.position;
  const double depth = KNOB(BYUSES, 0)
                           ? std::max(1.0 * std::min(index, length) / std::max(length, kLongChain),
                                      KNOB(BYUSES, 0) * (7 - entry.uses) / 6.0)
                           : 1.0 * std::min(index, length) / std::max(length, kLongChain);
  entry.ages_from =
      now - duration_cast<Duration>(KNOB(TAIL, 0.25) * depth * worths_[entry.kind] * lifetime_);
  learn(now);
}

void Ranking::learn(Time now) {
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
