#include "master/core/shard_leader/shortfall.h"

namespace poolkv::master {

namespace {

constexpr int kPagesCountedPerStep = 64;

}  // namespace

void Shortfall::step() {
  is_lap_owed_ |= zones_.review();
  const bool is_whole = state_.missing_copies() == 0;
  whole_under_ = is_whole ? std::optional(state_.roster().version) : std::nullopt;
  if (is_whole && !may_lack_zones()) {
    next_page_ = 0;
    this_lap_ = last_lap_ = {};
    return;
  }
  if (is_whole) {
    this_lap_.degraded = last_lap_.degraded = 0;
  }
  is_lap_owed_ = is_lap_owed_ && next_page_ > 0;
  const RecordTable& records = state_.records();
  for (int page = 0; page < kPagesCountedPerStep && next_page_ < records.page_count(); ++page) {
    for (const protocol::Record& record : records.page(next_page_++)) {
      count(record.holders);
    }
  }
  if (next_page_ >= records.page_count()) {
    next_page_ = 0;
    last_lap_ = std::exchange(this_lap_, {});
  }
}

void Shortfall::on_record_changed(const Digest& key) {
  if (!is_lap_owed_ && zones_.has_zones()) {
    const protocol::Holders& holders = state_.records().find(key)->holders;
    is_lap_owed_ = zones_.is_in_one_zone(holders) || zones_.could_be_wider(holders);
  }
}

bool Shortfall::may_lack_zones() const {
  return zones_.has_zones() && !zones_.is_all_one_zone() &&
         (is_lap_owed_ || next_page_ > 0 || last_lap_.in_one_zone + last_lap_.could_be_wider > 0);
}

void Shortfall::count(const protocol::Holders& holders) {
  this_lap_.degraded += state_.roster().is_degraded(holders) ? 1 : 0;
  if (zones_.has_zones()) {
    this_lap_.in_one_zone += zones_.is_in_one_zone(holders) ? 1 : 0;
    this_lap_.could_be_wider += zones_.could_be_wider(holders) ? 1 : 0;
  }
}

uint64_t Shortfall::in_one_zone() const {
  uint64_t copies = 0;
  for (const auto& [owner, count] : state_.copies()) {
    copies += count;
  }
  const uint64_t all = copies > state_.records().size() ? state_.records().size() : 0;
  return zones_.is_all_one_zone() ? all : std::min(all, last_lap_.in_one_zone);
}

// The counts of copies are always current, and bound it. With one owner away they settle it.
uint64_t Shortfall::values() const {
  uint64_t least = 0;
  for (const auto& [owner, copies] : state_.copies()) {
    if (owner == protocol::kVacancy) {  // A record may have several.
      least = std::max(least, (copies + protocol::kMaxReplicas - 1) / protocol::kMaxReplicas);
    } else if (state_.roster().is_away(owner)) {
      least = std::max(least, copies);
    }
  }
  const uint64_t most = std::min<uint64_t>(state_.missing_copies(), state_.records().size());
  return std::clamp(last_lap_.degraded, least, most);
}

}  // namespace poolkv::master
