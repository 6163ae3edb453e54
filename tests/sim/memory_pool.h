#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>

#include "pool/annex.h"
#include "pool/shared_index_writer.h"

namespace poolkv::sim {

// An owner's shared memory. As in life, its workers can go on reading it after the owner has died.
class MemoryPool : public pool::SharedIndexWriter {
 public:
  MemoryPool(uint64_t size, uint16_t shards)
      : MemoryPool(std::make_shared<Kept>(Kept{Bytes(size)}), shards) {}
  // The same bytes and leases, under a new index.
  MemoryPool for_successor() const { return {kept_, shards_}; }

  MutableByteSpan bytes(Extent extent) {
    return std::span(kept_->bytes).subspan(extent.offset, extent.size);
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
      lend(worker, entry->slot, entry->checksum);
      hits_.push_back(entry->slot);
    }
    return entry;
  }

  void release(WorkerId worker, SlotId slot) {
    kept_->leases.erase(kept_->leases.find({slot, worker}));
  }
  void release_all(WorkerId worker) {
    std::erase_if(kept_->leases, [&](const auto& lease) { return lease.second == worker; });
  }
  bool is_empty() const { return index_.empty(); }
  bool may_be_cleared(const Digest& key, protocol::NamespaceId of_worker) const {
    const auto entry = index_.find(key);
    return entry != index_.end() && annex_->may_be_cleared(entry->second.space, of_worker);
  }
  uint64_t fences() const { return fences_; }

  void publish(const pool::IndexEntry& entry) override { index_[entry.key] = entry; }
  void unpublish(const Digest& key) override { index_.erase(key); }
  void set_serving_lease(GroupId shard, Epoch epoch, Time deadline) override {
    serving_[shard] = {epoch, deadline};
  }
  void show_fences(uint64_t count) override { fences_ = count; }
  void lend(WorkerId worker, SlotId slot, Checksum /*checksum*/) override {
    kept_->leases.emplace(slot, worker);
  }
  void show_own_save_wait(protocol::NamespaceId /*id*/, std::optional<Duration> /*wait*/) override {
  }
  void show_save_wait(Duration /*wait*/) override {}
  void show_cleared(const pool::ClearedIds& ids) override { annex_->show_cleared(ids); }
  bool is_leased(SlotId slot) const override {
    const auto lease = kept_->leases.lower_bound({slot, WorkerId{}});
    return lease != kept_->leases.end() && lease->first == slot;
  }
  void collect_hits(std::vector<SlotId>& slots) override {
    slots.insert(slots.end(), hits_.begin(), hits_.end());
    hits_.clear();
  }

 private:
  struct Kept {
    Bytes bytes;
    std::multiset<std::pair<SlotId, WorkerId>> leases;
  };

  MemoryPool(std::shared_ptr<Kept> kept, uint16_t shards)
      : kept_(std::move(kept)), shards_(shards) {}

  std::shared_ptr<Kept> kept_;
  uint16_t shards_;
  std::map<Digest, pool::IndexEntry> index_;
  std::map<GroupId, std::pair<Epoch, Time>> serving_;
  std::vector<SlotId> hits_;
  uint64_t fences_ = 0;
  std::shared_ptr<pool::Annex> annex_ = std::make_shared<pool::Annex>();
};

}  // namespace poolkv::sim
