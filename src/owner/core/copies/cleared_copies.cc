// How Copies takes a clear. It may end millions, so it walks over them only after it has confirmed.
#include "base/sabotage.h"
#include "owner/core/copies/copies.h"

namespace poolkv::owner {

namespace {

// A step rides with the periodic tasks, and should delay under one read in a hundred.
constexpr size_t kSlotsSearchedPerStep = 2048;
constexpr size_t kCopiesEndedPerStep = 64;
constexpr size_t kDiskRowsSearchedPerStep = 512;

}  // namespace

void Copies::on_cleared(GroupId shard, const protocol::Cleared& cleared) {
  generations_.resize(context_.settings.shards + 1);
  protocol::Generations& generations = generations_[raw(shard)];
  for (const protocol::NamespaceGeneration begun : cleared.begun) {
    const protocol::NamespaceId id = protocol::namespace_of(begun);
    if (generations.of(id) == begun) {
      continue;
    }
    generations.begin(begun);
    disk_.on_cleared(shard, begun);
    unsearched_[shard] = in_shard(shard).size();
    unsearched_disk_rows_ = disk_rows_at_clear_ = disk_.by_slot().size();
    if (begun.begins_half_round()) {
      end_cleared_on_disk(SIZE_MAX);
      make_room_from_cleared(UINT64_MAX);
    } else if (enforced(Safeguard::kSuspendHits)) {
      stop_hits(shard, id);
    }
  }
  context_.shared_index.show_cleared(suspended_);
}

void Copies::stop_hits(GroupId shard, protocol::NamespaceId id) {
  if (id != protocol::kDefaultNamespace) {
    suspended_.set(raw(id));
    return;
  }
  // The annex suspends no hits of its workers.
  for (const SlotId slot : in_shard(shard)) {
    if (Copy& copy = copies_[raw(slot)]; is_cleared(copy)) {
      unpublish(copy);
    }
  }
}

bool Copies::is_cleared(const Copy& copy) const {
  return !generations_.empty() && copy.generation &&
         generations_[raw(copy.listed_in)].is_over(*copy.generation);
}

bool Copies::is_cleared(const DiskCopy& copy) const {
  return !generations_.empty() && enforced(Safeguard::kClearOnDisk) &&
         generations_[raw(context_.shard_of(copy.row.value.key))].is_over(copy.row.generation);
}

// An earlier run's rows are left to the answers to their claims, since their generations may be
// later than any that this run has yet been told of.
void Copies::end_cleared_on_disk(size_t most_rows) {
  for (; unsearched_disk_rows_ > 0 && most_rows > 0; --unsearched_disk_rows_, --most_rows) {
    next_disk_row_ = (next_disk_row_ > 0 ? next_disk_row_ : disk_rows_at_clear_) - 1;
    DiskCopy& copy = disk_.at(static_cast<DiskSlot>(next_disk_row_));
    if ((copy.is_saved() || copy.stage == DiskStage::kWriting ||
         copy.stage == DiskStage::kPrepared || copy.stage == DiskStage::kFormer) &&
        is_cleared(copy)) {
      disk_.end(copy);
    } else if (copy.stage == DiskStage::kSpare) {
      // A cleared copy in memory may stay saved for a while, and would keep it.
      if (const Copy* twin = peek(copy.row.value.id); twin != nullptr && is_cleared(*twin)) {
        disk_.end(copy);
      }
    }
  }
}

void Copies::end_some_cleared() {
  end_cleared_on_disk(kDiskRowsSearchedPerStep);
  size_t ended = 0;
  for (size_t slots = 0;
       has_cleared() && slots < kSlotsSearchedPerStep && ended < kCopiesEndedPerStep; ++slots) {
    ended += end_next_if_cleared() > 0 ? 1 : 0;
  }
}

void Copies::make_room_from_cleared(uint64_t bytes) {
  if (!has_cleared()) {
    return;
  }
  for (uint64_t freed = 0; has_cleared() && freed < std::max(bytes, pool::kPageBytes);) {
    freed += end_next_if_cleared();
  }
  sweep();
}

uint64_t Copies::end_next_if_cleared() {
  auto& [shard, left] = *unsearched_.begin();
  const std::span<const SlotId> slots = in_shard(shard);
  left = std::min(left, slots.size());
  if (left == 0) {
    end_search(shard);
    return 0;
  }
  const Copy& copy = copies_[raw(slots[--left])];
  if (copy.ended || !is_cleared(copy)) {
    return 0;
  }
  end(*at(copy.slot));
  return std::max<uint64_t>(copy.value.size, pool::kPageBytes);
}

void Copies::end_search(GroupId shard) {
  unsearched_.erase(shard);
  if (unsearched_.empty()) {
    context_.shared_index.show_cleared(suspended_.reset());
  }
}

}  // namespace poolkv::owner
