#include "owner/core/reclaim/disk_marks.h"

#include "base/sabotage.h"
#include "protocol/timing.h"

namespace poolkv::owner {

using protocol::DiskMark;

namespace {

constexpr Duration kTurnOfAShard = protocol::kRenewalInterval;
constexpr Duration kTurnOfAllShards = 3 * kTurnOfAShard;

}  // namespace

void DiskMarks::on_noted(GroupId shard, DiskMark mark) {
  heard_.insert(shard);
  if (mark.writer == state_.self) {
    noted_ = std::max(noted_, mark);
  }
}

bool DiskMarks::has_heard_every_group() const {
  return heard_.size() == state_.settings.shards || !enforced(Safeguard::kAwaitEveryMark);
}

void DiskMarks::on_reached(uint64_t syncs) {
  if (noted_ >= latest_) {
    unnoted_since_ = state_.now;
    next_offer_ = {};
  }
  latest_ = {state_.self, syncs};
  if (first_ == DiskMark{}) {
    first_ = latest_;
  }
}

// An owner's first choice goes by its number, which spreads a fleet over the shards.
void DiskMarks::poll() {
  if (noted_ >= latest_ || state_.now < next_offer_) {
    return;
  }
  turn_ += next_offer_ != Time{} ? 1 : 0;
  next_offer_ = state_.now + kTurnOfAShard;
  if (const std::optional<GroupId> shard = first_taker(raw(state_.self) + turn_)) {
    links_.send_soon(*shard, protocol::NoteMark{latest_});
  }
}

// The root always gets a run's first mark, by which it knows that the owner uses a disk.
DiskMark DiskMarks::for_root() const {
  const bool lacks_shard =
      noted_ < latest_ && (state_.now >= unnoted_since_ + kTurnOfAllShards || !first_taker(0));
  return lacks_shard ? latest_ : first_;
}

bool DiskMarks::can_offer_to(GroupId shard) const {
  return links_.is_prompt(shard) && enforced(Safeguard::kMarkOnShards);
}

std::optional<GroupId> DiskMarks::first_taker(size_t turn) const {
  const size_t shards = state_.settings.shards;
  for (size_t step = 0; step < shards; ++step) {
    if (const auto shard = static_cast<GroupId>(1 + (turn + step) % shards); can_offer_to(shard)) {
      return shard;
    }
  }
  return std::nullopt;
}

}  // namespace poolkv::owner
