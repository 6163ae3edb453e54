#include "owner/core/read/recent_keys.h"

#include <cmath>

namespace poolkv::owner {
namespace {

constexpr Duration kHeatFadesIn = 1s;  // To 1/e.
constexpr double kHot = 0.9;           // What is left of one read after 100 ms.

// An engine restores what it has matched once the request is scheduled. A block lives for about a
// minute, and the match has just renewed it.
constexpr Duration kHintLifetime = 5s;

constexpr size_t kMostKeysInATable = 28'000;  // Over a million tokens, in 3 MiB.

}  // namespace

bool RecentKeys::is_hot(const Digest& key, Time now) const {
  const Entry* entry = find(key);
  return entry != nullptr && heat_of(*entry, now) > kHot;
}

void RecentKeys::note_direct_read(const Digest& key, Time now) {
  Entry& entry = refresh(key, now);
  entry.heat = heat_of(entry, now) + 1;
  entry.read_at = now;
}

void RecentKeys::keep_hint(const protocol::Record& record, Time now) {
  Entry& entry = refresh(record.value.key, now);
  entry.hint = {record.value, record.holders, /*is_hint=*/true};
  entry.hint_until = now + kHintLifetime;
}

std::optional<Whereabouts> RecentKeys::take_hint(const Digest& key, Time now) {
  if (const Entry* entry = find(key); entry == nullptr || now >= entry->hint_until) {
    return std::nullopt;
  }
  Entry& entry = refresh(key, now);
  entry.hint_until = {};
  return entry.hint;
}

const RecentKeys::Entry* RecentKeys::find(const Digest& key) const {
  for (const auto* table : {&newer_, &older_}) {
    if (const auto found = table->find(key); found != table->end()) {
      return &found->second;
    }
  }
  return nullptr;
}

RecentKeys::Entry& RecentKeys::refresh(const Digest& key, Time now) {
  const Entry* const known = find(key);
  const Entry entry = known != nullptr ? *known : Entry{};
  if (newer_.size() >= kMostKeysInATable || now >= newer_since_ + kHintLifetime) {
    std::swap(newer_, older_);
    // Unlike `clear`, this keeps the memory.
    absl::erase_if(newer_, [](const auto& /*any*/) { return true; });
    newer_since_ = now;
  }
  return newer_.try_emplace(key, entry).first->second;
}

double RecentKeys::heat_of(const Entry& entry, Time now) {
  return entry.heat * std::exp(-in_seconds(now - entry.read_at) / in_seconds(kHeatFadesIn));
}

}  // namespace poolkv::owner
