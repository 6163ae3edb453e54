#pragma once

#include <map>
#include <optional>
#include <set>

#include "pool/shared_index_writer.h"

namespace poolkv::sim {

// An owner's shared memory. As in life, its workers can go on reading it after the owner has died.
class MemoryPool : public pool::SharedIndexWriter {
 public:
  MemoryPool(uint64_t size, uint16_t shards) : bytes_(size), shards_(shards) {}

  MutableByteSpan bytes(Extent extent) {
    return std::span(bytes_).subspan(extent.offset, extent.size);
  }

  // The key's entry, if it may be served now.
  std::optional<pool::IndexEntry> find(const Digest& key, Time now) {
    const auto entry = index_.find(key);
    const auto [epoch, deadline] = serving_[shard_of(key, shards_)];
    if (entry == index_.end() || entry->second.epoch != epoch || now >= deadline) {
      return std::nullopt;
    }
    return entry->second;
  }

  // A worker's local hit, which leases that entry.
  std::optional<pool::IndexEntry> hit(WorkerId worker, const Digest& key, Time now) {
    const std::optional<pool::IndexEntry> entry = find(key, now);
    if (entry) {
      lend(worker, entry->slot);
      hits_.push_back(entry->slot);
    }
    return entry;
  }

  void release(WorkerId worker, SlotId slot) { leases_.erase(leases_.find({slot, worker})); }
  void release_all(WorkerId worker) {
    std::erase_if(leases_, [&](const auto& lease) { return lease.second == worker; });
  }
  bool is_empty() const { return index_.empty(); }
  uint64_t fences() const { return fences_; }

  void publish(const pool::IndexEntry& entry) override { index_[entry.key] = entry; }
  void unpublish(const Digest& key) override { index_.erase(key); }
  void set_serving_lease(GroupId shard, Epoch epoch, Time deadline) override {
    serving_[shard] = {epoch, deadline};
  }
  void show_fences(uint64_t count) override { fences_ = count; }
  void lend(WorkerId worker, SlotId slot) override { leases_.emplace(slot, worker); }
  bool is_leased(SlotId slot) const override {
    const auto lease = leases_.lower_bound({slot, WorkerId{}});
    return lease != leases_.end() && lease->first == slot;
  }
  void collect_hits(std::vector<SlotId>& slots) override {
    slots.insert(slots.end(), hits_.begin(), hits_.end());
    hits_.clear();
  }

 private:
  Bytes bytes_;
  uint16_t shards_;
  std::map<Digest, pool::IndexEntry> index_;
  std::map<GroupId, std::pair<Epoch, Time>> serving_;
  std::multiset<std::pair<SlotId, WorkerId>> leases_;
  std::vector<SlotId> hits_;
  uint64_t fences_ = 0;
};

}  // namespace poolkv::sim
