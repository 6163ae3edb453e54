#include "owner/space/eviction/eviction_policy.h"

#include "base/check.h"
#include "owner/space/tuning.h"

namespace poolkv::owner {
namespace {

// A LastUse is the class plus one, above a time in ticks that wraps after three days.
constexpr Duration kTick = 16ms;
constexpr uint32_t kTicks = 1 << 24;

uint32_t kib_of(uint32_t size) {
  return static_cast<uint32_t>(size / kKiB + 1);
}

}  // namespace

void EvictionPolicy::add(SlotId slot, uint32_t size, protocol::ChainPosition position,
                         protocol::LastUse last_use, Time now) {
  POOLKV_CHECK(!entries_[slot].is_listed);
  Entry& entry = entries_[slot] = {
      .kib = kib_of(size), .position = position, .reuse_class = class_of_new(position, size)};
  const uint32_t before = raw(last_use) / kTicks - 1;
  const Duration pause = (tick_at(now) - raw(last_use)) % kTicks * kTick;
  if (before < protocol::kReuseClasses && (pause < longest_pause_ || position.length <= 1)) {
    entry.reuse_class = static_cast<ReuseClass>(before);
    count_reuse(entry, pause);
  }
  entered_kib_[entry.reuse_class] += entry.kib;
  restart_age(entry, now);
}

void EvictionPolicy::resume(SlotId slot, uint32_t size, const Age& age) {
  Entry& entry = entries_[slot] = {
      .kib = kib_of(size), .position = age.position, .reuse_class = age.reuse_class};
  restart_age(entry, age.used);
}

Age EvictionPolicy::age(SlotId slot) {
  const Entry& entry = entries_[slot];
  return {entry.used, entry.position, entry.reuse_class};
}

void EvictionPolicy::touch(SlotId slot, Time now) {
  Entry& entry = entries_[slot];
  const bool was_listed = entry.is_listed;
  unlist(slot);
  if (now - entry.used >= std::min(kSameUse, lifetime_ / kUsesPerLifetime)) {
    count_reuse(entry, now - entry.used);
    entered_kib_[entry.reuse_class] += entry.kib;
  }
  restart_age(entry, now);
  if (was_listed) {
    list(slot);
  }
}

protocol::LastUse EvictionPolicy::pack_last_use(SlotId slot) const {
  const Entry& entry = entries_[slot];
  return protocol::LastUse{(entry.reuse_class + 1U) * kTicks + tick_at(entry.used)};
}

void EvictionPolicy::list(SlotId slot) {
  Entry& entry = entries_[slot];
  entry.is_listed = true;
  oldest_first_[{entry.space, entry.reuse_class}].emplace(entry.ages_from, slot);
}

void EvictionPolicy::unlist(SlotId slot) {
  Entry& entry = entries_[slot];
  if (std::exchange(entry.is_listed, false)) {
    const auto values = oldest_first_.find({entry.space, entry.reuse_class});
    values->second.erase({entry.ages_from, slot});
    if (values->second.empty()) {
      oldest_first_.erase(values);
    }
  }
  if (std::exchange(entry.keeps_turn, false) && --turns_kept_[entry.space] == 0) {
    turns_kept_.erase(entry.space);
  }
}

void EvictionPolicy::keep_turn(SlotId slot) {
  Entry& entry = entries_[slot];
  entry.keeps_turn = true;
  ++turns_kept_[entry.space];
}

std::optional<SlotId> EvictionPolicy::first_listed(Time now) const {
  std::optional<SlotId> victim;
  std::pair<QuotaOrder::Rank, double> first;
  for (const auto& [group, values] : oldest_first_) {
    const SlotId slot = values.begin()->second;
    const std::pair place(quotas_.rank(group.first), used_up(slot, now));
    if (!victim || place > first) {
      victim = slot;
      first = place;
    }
  }
  return victim;
}

std::optional<SlotId> EvictionPolicy::next_victim(Time now) const {
  const std::optional<SlotId> victim = first_listed(now);
  const auto is_ahead = [&](const auto& kept) {
    return victim && quotas_.rank(kept.first).tier > quotas_.rank(namespace_of(*victim)).tier;
  };
  return std::ranges::any_of(turns_kept_, is_ahead) ? std::nullopt : victim;
}

double EvictionPolicy::victim_age(Time now) const {
  const std::optional<SlotId> victim = next_victim(now);
  if (!victim) {
    return 0;
  }
  const QuotaOrder::Tier tier = quotas_.rank(namespace_of(*victim)).tier;
  const double head_start = tier == QuotaOrder::Tier::kLast ? 0 : 1;
  return tier < quotas_.first_to_go() ? 0 : head_start + used_up(*victim, now);
}

double EvictionPolicy::used_up(SlotId slot, Time now) const {
  const Entry& entry = entries_[slot];
  return in_seconds(now - entry.ages_from) / retention_seconds_[entry.reuse_class];
}

protocol::ReuseCounts EvictionPolicy::take_counts() {
  protocol::ReuseCounts counts;
  for (const auto& [reuse_class, kib] : std::exchange(entered_kib_, {})) {
    counts.entered.push_back({reuse_class, kib});
  }
  for (const auto& [cell, kib] : std::exchange(reused_kib_, {})) {
    counts.reused.push_back({cell.first, cell.second, kib});
  }
  return counts;
}

void EvictionPolicy::follow(const protocol::RetentionPlan& plan, Time now) {
  clock_offset_ = plan.clock.time_since_epoch() % (kTicks * kTick) - now.time_since_epoch();
  const auto is_sane = [](float seconds) { return seconds > 0 && seconds < 1e6; };
  if (is_sane(plan.lru_seconds) && std::ranges::all_of(plan.seconds, is_sane)) {
    lifetime_ = duration_cast<Duration>(plan.lru_seconds * 1s);
    longest_pause_ = lifetime_ * protocol::kLongestRetention;
    std::ranges::copy(plan.seconds, retention_seconds_.begin());
  }
}

void EvictionPolicy::count_reuse(Entry& entry, Duration pause) {
  reused_kib_[{entry.reuse_class, protocol::age_bucket(pause)}] += entry.kib;
  entry.reuse_class = class_of_reused(entry.reuse_class, pause);
}

void EvictionPolicy::restart_age(Entry& entry, Time now) const {
  const auto [index, length] = entry.position;
  const double depth = std::min(index, length) / (length + 1.0);
  entry.used = now;
  entry.ages_from = now - duration_cast<Duration>(depth * kTailHandicap);
}

uint32_t EvictionPolicy::tick_at(Time time) const {
  return static_cast<uint32_t>((time + clock_offset_).time_since_epoch() / kTick) % kTicks;
}

}  // namespace poolkv::owner
