#pragma once

#include <memory>
#include <mutex>
#include <vector>

#include "pool/annex.h"
#include "pool/index.h"
#include "pool/lease_table.h"
#include "pool/segments.h"
#include "pool/shared_index_writer.h"

namespace poolkv::pool {

Result<> check_pool_size(uint64_t bytes);

// The owner's side of all that it shares with its workers.
class Pool final : public SharedIndexWriter {
 public:
  // Backs every byte before it returns.
  static Result<std::unique_ptr<Pool>> create(uint64_t bytes,
                                              HugePages huge = HugePages::kIfOffered,
                                              KeptSegments kept = {});

  // These are for any thread.
  uint64_t size() const { return size_; }
  MutableByteSpan bytes(Extent extent) const;
  // Each but the last has kSegmentBytes, and the last may reach beyond `size`.
  const std::vector<SharedMemory>& segments() const { return segments_.memory; }
  uint64_t huge_page_bytes() const { return segments_.huge_page_bytes; }
  bool is_locked() const { return segments_.is_locked; }
  const Fd& index_file() const { return index_file_; }
  const Fd& annex_file() const { return annex_.file; }
  Annex& annex() const { return *annex_.mapping.at<Annex>(0); }
  uint32_t slots_used() const { return slots_used_; }  // Every slot ever shown or lent is below it.
  void add_worker(WorkerId worker, std::shared_ptr<LeaseTable> leases);
  WorkerId last_worker() const;         // The highest that has been added.
  bool remove_worker(WorkerId worker);  // Ends its leases. False if it was removed already.
  void add_read_histograms(ReadHistograms& sum) const;  // Of all the workers that there have been.

  void publish(const IndexEntry& entry) override;
  void unpublish(const Digest& key) override;
  void set_serving_lease(GroupId shard, Epoch epoch, Time deadline) override;
  void show_fences(uint64_t count) override { annex().fences = count; }
  void show_save_wait(Duration wait) override { annex().save_wait = wait; }
  void show_own_save_wait(protocol::NamespaceId id, std::optional<Duration> wait) override {
    annex().set_own_save_wait(id, wait);
  }
  void show_cleared(const ClearedIds& ids) override { annex().show_cleared(ids); }
  void lend(WorkerId worker, SlotId slot, Checksum checksum) override;
  bool is_leased(SlotId slot) const override;
  void collect_hits(std::vector<SlotId>& slots) override;

 private:
  struct Worker {
    WorkerId id;
    std::shared_ptr<LeaseTable> leases;
  };

  Pool(uint64_t size, Segments segments, SharedMemory index, SharedMemory annex);
  void note_used(SlotId slot);

  const uint64_t size_;
  const Segments segments_;
  const Fd index_file_;
  Index index_;
  const SharedMemory annex_;
  std::atomic<uint32_t> slots_used_ = 0;

  mutable std::mutex workers_mutex_;
  std::vector<Worker> workers_;
  WorkerId last_worker_{};
  ReadHistograms reads_of_former_workers_{};
};

}  // namespace poolkv::pool
