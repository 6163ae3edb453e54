#include "owner/core/disk/disk_evictor.h"

#include "base/sabotage.h"
#include "owner/core/disk/tuning.h"

namespace poolkv::owner {

bool DiskEvictor::make_room(uint64_t pages) {
  for (DiskCopy* asked = disk_.oldest(DiskStage::kEvicting);
       asked != nullptr && context_.now - asked->since >= kDiskEvictionTimeout;
       asked = disk_.oldest(DiskStage::kEvicting)) {
    disk_.set_stage(*asked, DiskStage::kSaved);
  }
  const uint64_t wanted =
      std::max<uint64_t>(disk_.pages() / kDiskPerHeadroom, disk_.free_pages() + pages);
  for (size_t tries = 0; tries < kMostDiskTries; ++tries) {
    const uint64_t coming =
        disk_.pages_in(DiskStage::kEvicting) + disk_.pages_in(DiskStage::kEnded);
    if (disk_.free_pages() + coming >= wanted) {
      break;
    }
    DiskCopy* victim = next_victim();
    if (victim == nullptr) {
      return coming > 0 || tries > 0;
    }
    evict(*victim);
  }
  return true;
}

void DiskEvictor::on_spared(WriteId value) {
  if (DiskCopy* copy = disk_.find(value); copy != nullptr && copy->stage == DiskStage::kEvicting) {
    disk_.set_stage(*copy, DiskStage::kSaved);
  }
}

DiskCopy* DiskEvictor::next_victim() {
  DiskCopy* victim = disk_.oldest(DiskStage::kSavedLongAgo);
  return victim != nullptr ? victim : disk_.oldest(DiskStage::kSaved);
}

void DiskEvictor::evict(DiskCopy& victim) {
  const protocol::Value& value = victim.entry.value;
  if (copies_.is_saved(value.id) && is_stopping_) {
    disk_.set_stage(victim, DiskStage::kPinned);  // For the rest of this run, which is ending.
    return;
  }
  if (copies_.is_saved(value.id) || !enforced(Safeguard::kEvictByCommit)) {
    disk_.end(victim);  // The value lives on in memory, so the shard need not know.
    return;
  }
  disk_.set_stage(victim, DiskStage::kEvicting);
  ++context_.counters.evictions;
  if (const GroupId shard = context_.shard_of(value.key); links_.can_ask(shard)) {
    links_.send_lazily(shard, protocol::Evict{value.key, value.id, victim.last_use, context_.self,
                                              /*is_cold=*/true});
  }
}

}  // namespace poolkv::owner
