// How ShardState remembers what has ended, by itself or in a clear, until nobody can serve it.
#include <atomic>

#include "base/sabotage.h"
#include "master/core/shard_state/shard_state.h"

namespace poolkv::master {

using protocol::Record;

void ShardState::clear(protocol::NamespaceId id, Effect& effect) {
  clears_.push_back({applying_, records_.generations().of(id), roster_.version});
  records_.begin(effect.begun.emplace_back(records_.generations().next(id)));
  namespaces_.clear(id);
  if (effect.begun.back().begins_half_round()) {
    for (uint32_t page = 0; page < records_.page_count(); ++page) {
      carry_out(Sweep{page}, effect);
    }
  }
}

void ShardState::carry_out(const Sweep& sweep, Effect& effect) {
  if (sweep.page >= records_.page_count()) {
    return;
  }
  for (const Record& record : records_.page(sweep.page)) {
    if (may_sweep(record)) {
      count_copies(record, -1);
      release_formers(record.value, effect);
      effect.swept.push_back(record.value.key);
    }
  }
  if (!effect.swept.empty()) {
    records_.erase_if(sweep.page, [&](const Record& record) { return may_sweep(record); });
  }
}

void ShardState::carry_out(const Settle& settle, Effect& /*effect*/) {
  const LogIndex settled = std::max(settled_, tombstones_.settle_through(settle.tombstones));
  std::atomic_ref(settled_).store(settled, std::memory_order_release);
  if (unsettled_fence_ <= settle.fences) {
    unsettled_fence_ = LogIndex{};
  }
}

void ShardState::carry_out(const SettleKey& settle, Effect& effect) {
  effect.key = settle.key;
  if (const auto record = records_.find(settle.key); record && record->value.id == settle.value) {
    tombstones_.settle_key(settle.key);
  }
}

bool ShardState::is_settled(LogIndex index) const {
  return index <= std::atomic_ref(settled_).load(std::memory_order_acquire);
}

const Clear* ShardState::unsettled_clear(const Digest& key) const {
  const bool is_any = !clears_.empty() && !is_settled(clears_.back().index);
  const std::optional record = is_any ? records_.find_cleared(key) : std::nullopt;
  return record ? unsettled_clear(*record->generation) : nullptr;
}

const Clear* ShardState::unsettled_clear(protocol::NamespaceGeneration ended) const {
  const auto clear = std::ranges::find(clears_, ended, &Clear::ended);
  return clear != clears_.end() && !is_settled(clear->index) ? &*clear : nullptr;
}

// Until then it is only by its record that a key is known to be under the clear's tombstone.
bool ShardState::may_sweep(const Record& record) const {
  return records_.is_cleared(record) && (unsettled_clear(*record.generation) == nullptr ||
                                         !enforced(Safeguard::kSweepOnlySettled));
}

LogIndex ShardState::clears_hold_through() const {
  const auto first = std::ranges::partition_point(
      clears_, [&](const Clear& clear) { return is_settled(clear.index); });
  return first != clears_.end() ? first->roster_before : roster_.version;
}

}  // namespace poolkv::master
