#include "master/core/shard_leader/shortfall.h"

namespace poolkv::master {

namespace {

constexpr int kPagesCountedPerStep = 64;

}  // namespace

void Shortfall::step() {
  const Roster& roster = state_.roster();
  if (state_.missing_copies() == 0) {
    whole_under_ = roster.version;
    next_page_ = in_this_lap_ = in_last_lap_ = 0;
    return;
  }
  whole_under_.reset();
  const RecordTable& records = state_.records();
  for (int page = 0; page < kPagesCountedPerStep && next_page_ < records.page_count(); ++page) {
    for (const protocol::Record& record : records.page(next_page_++)) {
      in_this_lap_ += roster.is_degraded(record.holders) ? 1 : 0;
    }
  }
  if (next_page_ >= records.page_count()) {
    next_page_ = 0;
    in_last_lap_ = std::exchange(in_this_lap_, 0);
  }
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
  return std::clamp(in_last_lap_, least, most);
}

}  // namespace poolkv::master
