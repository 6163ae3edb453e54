#include "owner/core/reclaim/owed_copies.h"

namespace poolkv::owner {

void OwedCopies::on_owed(GroupId shard, const protocol::Owed& owed) {
  words_[shard] = {owed, links_.epoch(shard)};
  poll();
}

void OwedCopies::poll() {
  const protocol::Member* self = fleet_.find(context_.self);
  if (self == nullptr || self->pool->awaited.empty()) {
    copies_.pin_room().set_owed(0, /*is_known=*/self != nullptr);
    return;
  }
  // A shard counts in small pages, and this pool's blocks may be coarser.
  const uint64_t most_padding = copies_.space().footprint(0) - protocol::quota_charge(0);
  uint64_t bytes = 0;
  for (const auto& [shard, word] : words_) {
    bytes += word.owed.pinned_bytes + word.owed.pins * most_padding;
  }
  const bool has_heard_all = words_.size() == context_.settings.shards;
  if (!has_heard_all) {
    bytes = std::max(bytes, copies_.disk().pinned_footprint_in(DiskStage::kFound));
  }
  // Without a disk, all that it will reclaim has its room in the pool already.
  copies_.pin_room().set_owed(bytes, has_heard_all || !context_.has_disk());
}

// A shard may be whole while a former holder's row is the only durable one. And a word counts only
// in its epoch, since the one after it may have been lost.
bool OwedCopies::are_none() const {
  size_t current = 0;
  for (const auto& [shard, word] : words_) {
    if (word.owed.copies > 0) {
      return false;
    }
    current += word.epoch == links_.epoch(shard) ? 1 : 0;
  }
  return links_.shards_never_whole() == 0 && current == context_.settings.shards;
}

}  // namespace poolkv::owner
