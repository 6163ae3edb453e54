#include "master/core/shard_leader/shortfall.h"

#include "protocol/timing.h"

namespace poolkv::master {

namespace {

constexpr int kPagesCountedPerStep = 64;

}  // namespace

void Shortfall::step(Time now) {
  const ZoneSpread::Change change = zones_.review();
  is_lap_owed_ |= change != ZoneSpread::Change::kNone;
  if (change == ZoneSpread::Change::kOfSomeHoldersZone) {
    this_lap_.has_present_zones = last_lap_.has_present_zones = false;
  }
  const bool is_informed = find_stranded() || now >= began_ + protocol::kServingLease;
  const bool is_whole = unusable_copies() == 0;
  whole_under_ = is_whole && is_informed ? std::optional(state_.roster().version) : std::nullopt;
  if (is_whole && !may_lack_zones()) {
    next_page_ = 0;
    this_lap_ = last_lap_ = {.has_present_zones = !zones_.is_all_one_zone()};
    return;
  }
  if (is_whole) {
    this_lap_.degraded = last_lap_.degraded = 0;
  }
  is_lap_owed_ = is_lap_owed_ && next_page_ > 0;
  this_lap_.has_present_zones |= next_page_ == 0;
  if (next_page_ == 0 && is_informed) {
    this_lap_.readable_under = state_.roster().version;
  }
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

bool Shortfall::find_stranded() {
  stranded_.clear();
  uncounted_.clear();
  bool has_heard_all = true;
  for (const auto& [owner, copies] : state_.copies()) {
    has_heard_all = has_heard_all && leases_.has_epoch(owner);
    const protocol::Fill fill = leases_.fill_of(owner);
    const bool has_bad_disk =
        *fill.disk == protocol::DiskHealth::kStranding && enforced(Safeguard::kCountOnlyReadable);
    const bool is_stranded = has_bad_disk || *fill.is_cut_off;
    if ((is_stranded || *fill.is_mending) && !state_.roster().is_away(owner)) {
      uncounted_.push_back(owner);
      if (is_stranded) {
        stranded_.push_back(owner);
      }
    }
  }
  std::ranges::sort(stranded_);
  std::ranges::sort(uncounted_);
  return has_heard_all;
}

uint64_t Shortfall::unusable_copies() const {
  uint64_t count = state_.missing_copies() + state_.doubled_values();
  for (const Incarnation owner : uncounted_) {
    count += state_.copies().contains(owner) ? state_.copies().at(owner) : 0;
  }
  return count;
}

void Shortfall::on_record_changed(const Digest& key) {
  if (!state_.roster().awaited->empty() &&
      state_.roster().is_degraded(state_.records().find(key)->holders)) {
    whole_under_.reset();  // At once, since an heir would give its predecessor up on that word.
  }
  if (!zones_.has_zones()) {
    return;
  }
  const protocol::Holders holders = state_.records().find(key)->holders;
  if (zones_.is_in_one_zone(holders)) {
    ++last_lap_.in_one_zone;
    this_lap_.in_one_zone += next_page_ > 0 ? 1 : 0;  // It may have passed the record.
    is_lap_owed_ = true;
  }
  is_lap_owed_ = is_lap_owed_ || zones_.could_be_wider(holders);
}

bool Shortfall::may_lack_zones() const {
  return zones_.has_zones() && !zones_.is_all_one_zone() &&
         (is_lap_owed_ || next_page_ > 0 || last_lap_.in_one_zone + last_lap_.could_be_wider > 0);
}

void Shortfall::count(const protocol::Holders& holders) {
  const size_t usable = state_.roster().usable_copies(holders, uncounted_);
  this_lap_.degraded += usable < protocol::named(holders).size() ? 1 : 0;
  if (usable == 0) {
    this_lap_.readable_under.reset();
  }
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
  const bool is_uncounted = zones_.has_zones() && !last_lap_.has_present_zones;
  return zones_.is_all_one_zone() || is_uncounted ? all : std::min(all, last_lap_.in_one_zone);
}

// The counts of copies are always current, and bound it. With one owner away they settle it.
uint64_t Shortfall::values() const {
  uint64_t least = state_.doubled_values();
  for (const auto& [owner, copies] : state_.copies()) {
    if (owner == protocol::kVacancy) {  // A record may have several.
      least = std::max(least, (copies + protocol::kMaxReplicas - 1) / protocol::kMaxReplicas);
    } else if (state_.roster().is_away(owner) || std::ranges::binary_search(uncounted_, owner)) {
      least = std::max(least, copies);
    }
  }
  const uint64_t most = std::min<uint64_t>(unusable_copies(), state_.records().size());
  return std::clamp(last_lap_.degraded, least, most);
}

}  // namespace poolkv::master
