#include "owner/core/disk/disk_evictor.h"

#include "base/sabotage.h"
#include "owner/core/disk/tuning.h"
#include "protocol/timing.h"

namespace poolkv::owner {

bool DiskEvictor::make_room(uint64_t pages) {
  const uint64_t free_before = disk_.free_pages();
  const uint64_t wanted = std::max(disk_.pages() / kDiskPerHeadroom, free_before + pages);
  for (size_t tries = 0;
       tries < kMostDiskVictimsAtOnce && disk_.free_pages() + pages_coming() < wanted; ++tries) {
    DiskCopy* victim = disk_.next_victim();
    if (victim == nullptr) {
      return disk_.free_pages() + pages_coming() > free_before;
    }
    evict(*victim);
  }
  return true;
}

void DiskEvictor::on_spared(WriteId value) {
  if (DiskCopy* copy = disk_.find(value); copy != nullptr && copy->stage == DiskStage::kEvicting) {
    disk_.touch(value);
    disk_.set_stage(*copy, DiskStage::kSaved);
  }
}

void DiskEvictor::on_serving(GroupId shard) {
  for (const DiskRowId row : disk_.evicting()) {
    if (context_.shard_of(disk_.at(row).row.value.key) == shard) {
      ask_shard(disk_.at(row));
    }
  }
}

// An empty value counts too, since it may be a row that is lacking.
uint64_t DiskEvictor::pages_coming() const {
  return std::max<uint64_t>(disk_.pages_in(DiskStage::kEvicting), disk_.evicting().size()) +
         disk_.pages_in(DiskStage::kEnded);
}

void DiskEvictor::evict(DiskCopy& victim) {
  const bool is_in_memory = copies_.is_saved_in_memory(victim.row.value.id);
  if (is_in_memory && spares_copies_in_memory_) {
    disk_.pass_over(victim);
  } else if (is_in_memory || !enforced(Safeguard::kEvictDiskByCommit)) {
    disk_.end(victim);
  } else {
    disk_.set_stage(victim, DiskStage::kEvicting);
    ++context_.counters.evictions;
    ++context_.counters.disk->evictions;
    ask_shard(victim);
  }
}

void DiskEvictor::ask_shard(const DiskCopy& victim) {
  const protocol::Value& value = victim.row.value;
  const bool is_cold = protocol::is_cold(context_.now - disk_.last_used(victim));
  if (const GroupId shard = context_.shard_of(value.key); links_.can_ask(shard)) {
    links_.send_lazily(
        shard, protocol::Evict{value.key, value.id, victim.last_use, context_.self, is_cold});
  }
}

}  // namespace poolkv::owner
