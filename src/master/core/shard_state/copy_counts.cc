// What ShardState counts for each holder. It all follows from the records, and is not saved.
#include "master/core/shard_state/shard_state.h"

namespace poolkv::master {

using protocol::named;
using protocol::Record;

void ShardState::set_roster(Roster roster) {
  roster_ = std::move(roster);
  absl::flat_hash_set<uint32_t> machines;
  owners_share_a_machine_ = !std::ranges::all_of(roster_.entries, [&](const Roster::Entry& entry) {
    return machines.insert(entry.machine).second;
  });
}

uint64_t ShardState::missing_copies() const {
  uint64_t away = 0;
  for (const auto& [owner, count] : copies_) {
    away += roster_.is_away(owner) ? count : 0;
  }
  return away;
}

// It reads every record, which is needed only when a running owner's machine gets another name.
void ShardState::find_doubled() {
  doubled_.clear();
  for (uint32_t page = 0; page < records_.page_count(); ++page) {
    for (const Record& record : records_.page(page)) {
      if (std::ranges::any_of(named(record.holders), [&](Incarnation holder) {
            return roster_.is_doubled(record.holders, holder);
          })) {
        doubled_.insert(record.value.key);
      }
    }
  }
}

void ShardState::count_copies(const Record& record, int change) {
  if (change < 0 && !doubled_.empty()) {
    doubled_.erase(record.value.key);
  }
  holdings_.toggle(record);
  lacking_second_crc_ += record.value.lacks_second_crc() ? change : 0;
  namespaces_.count(record, records_.is_cleared(record), change);
  for (const Incarnation holder : named(record.holders)) {
    if (change > 0 && owners_share_a_machine_ && roster_.is_doubled(record.holders, holder)) {
      doubled_.insert(record.value.key);
    }
    if (record.pinned) {
      PinCount& pins = pins_[holder];
      pins.values += change;
      pins.charged_bytes += change * protocol::quota_charge(record.value.size);
    }
    if ((copies_[holder] += change) == 0) {
      copies_.erase(holder);
      pins_.erase(holder);
      holdings_.erase(holder);
    }
  }
}

}  // namespace poolkv::master
