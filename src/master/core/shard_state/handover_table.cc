#include "master/core/shard_state/handover_table.h"

#include "base/sabotage.h"

namespace poolkv::master {

bool Handover::waits_for(const protocol::Record& record, Incarnation holder) const {
  return protocol::names(record.holders, holder) &&
         places[protocol::place_of(record.holders, holder)] == Place::kWaiting;
}

bool Handover::is_news(const protocol::Record& record, const protocol::RowReport& report) const {
  if (record.value.id != report.value) {
    return false;
  }
  switch (report.state) {
    case protocol::RowState::kSynced:
      return waits_for(record, report.sender);
    case protocol::RowState::kUnwritable:
      return waits_for(record, report.sender) &&
             (!record.pinned || !enforced(Safeguard::kRetainForPins));
    case protocol::RowState::kMissing:
      return std::ranges::count(formers, report.sender) > 0;
  }
  return false;
}

const Handover* HandoverTable::find(const Digest& key) const {
  const auto found = handovers_.find(key);
  return found != handovers_.end() ? &found->second : nullptr;
}

bool HandoverTable::is_former(const Digest& key, Incarnation owner) const {
  const Handover* handover = find(key);
  return handover != nullptr && std::ranges::count(handover->formers, owner) > 0;
}

void HandoverTable::add_former(const Digest& key, Incarnation former) {
  if (!is_former(key, former)) {
    handovers_[key].formers.push_back(former);
    ++copies_[former];
  }
}

void HandoverTable::set(const Digest& key, size_t place, Handover::Place state) {
  if (const auto found = handovers_.find(key); found != handovers_.end()) {
    found->second.places[place] = state;
  }
}

void HandoverTable::drop_former(const Digest& key, Incarnation former) {
  const auto found = handovers_.find(key);
  if (found == handovers_.end() || std::erase(found->second.formers, former) == 0) {
    return;
  }
  uncount(former);
  if (found->second.formers.empty()) {
    handovers_.erase(found);
  }
}

std::vector<Incarnation> HandoverTable::end(const Digest& key) {
  auto ended = handovers_.extract(key);
  if (!ended) {
    return {};
  }
  for (const Incarnation former : ended.mapped().formers) {
    uncount(former);
  }
  return std::move(ended.mapped().formers);
}

void HandoverTable::drop_gone(const Roster& roster) {
  const auto is_gone = [&](Incarnation former) { return roster.is_gone(former); };
  const size_t before = copies_.size();
  absl::erase_if(copies_, [&](const auto& entry) { return is_gone(entry.first); });
  if (copies_.size() == before) {
    return;
  }
  for (auto& [key, handover] : handovers_) {
    std::erase_if(handover.formers, is_gone);
  }
  absl::erase_if(handovers_, [](const auto& entry) { return entry.second.formers.empty(); });
}

void HandoverTable::restore(const Digest& key, const Handover& handover) {
  for (const Incarnation former : handover.formers) {
    add_former(key, former);
  }
  for (size_t place = 0; place < handover.places.size(); ++place) {
    set(key, place, handover.places[place]);
  }
}

void HandoverTable::uncount(Incarnation former) {
  if (--copies_[former] == 0) {
    copies_.erase(former);
  }
}

}  // namespace poolkv::master
