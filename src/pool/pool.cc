#include "pool/pool.h"

#include <algorithm>

#include "base/check.h"

namespace poolkv::pool {
namespace {

constexpr uint64_t kSmallestPool = kMiB;
constexpr uint64_t kLargestPool = 8192 * kGiB;  // Its slots still fit a SlotId.

void add_if_intact(LeaseTable& table, ReadHistograms& sum) {
  if (table.is_intact()) {
    sum.add(table.read_histograms());
  }
}

}  // namespace

Result<> check_pool_size(uint64_t bytes) {
  if (bytes < kSmallestPool || bytes > kLargestPool) {
    return Error{ErrorCode::kInvalidArgument, "--pool must be between 1 MiB and 8 TiB"};
  }
  return {};
}

Result<std::unique_ptr<Pool>> Pool::create(uint64_t bytes, HugePages huge, KeptSegments kept) {
  const Result<> checked = check_pool_size(bytes);
  Result<Segments> segments =
      checked ? create_segments(bytes, huge, std::move(kept)) : checked.error();
  if (!segments) {
    return segments.error();
  }
  Result<SharedMemory> index =
      share_memory("poolkv-index", Index::bytes_for(slot_limit(bytes)), Writers::kCreatorOnly);
  if (!index) {
    return index.error();
  }
  Result<SharedMemory> annex = share_memory("poolkv-annex", kAnnexBytes, Writers::kCreatorOnly);
  if (!annex) {
    return annex.error();
  }
  std::construct_at(annex->mapping.at<Annex>(0));
  return std::unique_ptr<Pool>(
      new Pool(bytes, *std::move(segments), *std::move(index), *std::move(annex)));
}

Pool::Pool(uint64_t size, Segments segments, SharedMemory index, SharedMemory annex)
    : size_(size),
      segments_(std::move(segments)),
      index_file_(std::move(index.file)),
      index_(std::move(index.mapping), slot_limit(size)),
      annex_(std::move(annex)) {}

MutableByteSpan Pool::bytes(Extent extent) const {
  if (extent.size == 0) {
    return segments().front().mapping.bytes().first(
        0);  // Not null, which memmove may not be given.
  }
  const uint64_t start = extent.offset % kSegmentBytes;
  POOLKV_CHECK(extent.offset + extent.size <= size_ && start + extent.size <= kSegmentBytes);
  return segments()[extent.offset / kSegmentBytes].mapping.bytes().subspan(start, extent.size);
}

void Pool::add_worker(WorkerId worker, std::shared_ptr<LeaseTable> leases) {
  const std::lock_guard lock(workers_mutex_);
  workers_.push_back({worker, std::move(leases)});
  last_worker_ = std::max(last_worker_, worker);
}

WorkerId Pool::last_worker() const {
  const std::lock_guard lock(workers_mutex_);
  return last_worker_;
}

bool Pool::remove_worker(WorkerId worker) {
  const std::lock_guard lock(workers_mutex_);
  const auto found = std::ranges::find(workers_, worker, &Worker::id);
  if (found == workers_.end()) {
    return false;
  }
  add_if_intact(*found->leases, reads_of_former_workers_);
  workers_.erase(found);
  return true;
}

void Pool::add_read_histograms(ReadHistograms& sum) const {
  const std::lock_guard lock(workers_mutex_);
  sum.add(reads_of_former_workers_);
  for (const Worker& worker : workers_) {
    add_if_intact(*worker.leases, sum);
  }
}

void Pool::note_used(SlotId slot) {
  POOLKV_CHECK(raw(slot) < slot_limit(size_));
  if (raw(slot) >= slots_used_) {
    slots_used_ = raw(slot) + 1;
  }
}

void Pool::publish(const IndexEntry& entry) {
  note_used(entry.slot);
  index_.publish(entry);
}

void Pool::unpublish(const Digest& key) {
  index_.unpublish(key);
}

void Pool::set_serving_lease(GroupId shard, Epoch epoch, Time deadline) {
  index_.set_serving_lease(shard, epoch, deadline);
}

void Pool::lend(WorkerId worker, SlotId slot, Checksum checksum) {
  note_used(slot);
  index_.set_ieee_crc(slot, *checksum.ieee);
  const std::lock_guard lock(workers_mutex_);
  const auto borrower = std::ranges::find(workers_, worker, &Worker::id);
  if (borrower != workers_.end()) {
    borrower->leases->claim(slot);
  }
}

bool Pool::is_leased(SlotId slot) const {
  const std::lock_guard lock(workers_mutex_);
  return std::ranges::any_of(workers_, [&](const Worker& worker) {
    return worker.leases->holds(slot) && worker.leases->is_intact();
  });
}

void Pool::collect_hits(std::vector<SlotId>& slots) {
  const std::lock_guard lock(workers_mutex_);
  for (const Worker& worker : workers_) {
    worker.leases->collect_hits(slots);
  }
}

}  // namespace poolkv::pool
