// One worker's read leases: a word for each slot, in memory that only it and its owner map. Every
// change is one atomic step, so either may die at any instruction.
//
// The worker can write anything here. The worst that does is to hold slots, as a lease would.
#pragma once

#include <array>
#include <atomic>
#include <span>
#include <vector>

#include "base/ids.h"
#include "pool/memory.h"
#include "pool/read_histograms.h"

namespace poolkv::pool {

class LeaseTable {
 public:
  static uint64_t bytes_for(uint32_t slots);

  LeaseTable(Mapping memory, uint32_t slots);

  // Spares leases on the first `slots` their page faults.
  void populate(uint32_t slots) const { memory_.populate(header_, counts_ + slots); }

  // A lease begins as a claim: the owner's for a reply, or the worker's during a local hit. The
  // worker then drops it or turns it into a view. Views are counted apart so that it can tell the
  // first and the last on a slot, and charge its budget once for all of them.
  void claim(SlotId slot);
  void drop_claim(SlotId slot);
  bool open_view(SlotId slot);   // True for the first.
  bool close_view(SlotId slot);  // True for the last.
  bool holds(SlotId slot) const;

  // A write lease lasts while the worker's caller has the address of a slot's room, which it may
  // give to a device.
  void open_write(SlotId slot);
  void close_write(SlotId slot);
  // Before it has any room. A kept pool may have clients of release 0.2, which write in place
  // without such a lease.
  void promise_write_leases();
  // For a worker that has died: ends all its other leases. False if it had no write lease. One that
  // has promised none gets them on all that it had `reserved`.
  bool keep_only_writes(std::span<const SlotId> reserved);

  // The hits that the owner has not collected in time are overwritten.
  void record_hit(SlotId slot);
  void prefetch_hits() const;
  void collect_hits(std::vector<SlotId>& slots);

  ReadHistograms& read_histograms();

  // How many of the worker's mailboxes the owner has memory for.
  std::atomic<uint16_t>& covered_mailboxes();

  // A worker arrives before it first uses the pool, and the owner turns away one that hung up
  // without arriving. Only one of the two succeeds.
  bool arrive();
  bool turn_away();
  // The worker's word that it will open no more views, and fill no more slots. From then on only
  // open views hold anything, whatever the owner has claimed or reserved for it.
  void close();
  bool has_closed() const;
  // The worker's word that it will never again read or write the pool. It needs no socket, as a
  // view can outlive that.
  void depart();
  bool has_departed() const;

  // The owner's word that it has given the worker a locked file to map, as one of 0.3 does not.
  void note_lock();
  bool was_mapped_with_lock() const;

  // Once the worker has departed, died or been turned away. Which of those stays as it is.
  void free_memory() const;

  // False once something has written over the table's ends, which no client does. Such a
  // table holds nothing.
  bool is_intact() const;

 private:
  // A slot's word has its views and its write lease in the low half, and its claims in the high.
  static constexpr uint64_t kView = 1;
  static constexpr uint64_t kWrite = uint64_t{1} << 31;
  static constexpr uint64_t kClaim = uint64_t{1} << 32;
  static constexpr uint32_t kHitsKept = 4096;

  enum class Presence : uint32_t { kExpected, kArrived, kDeparted, kClosed, kDead };
  struct Header;

  bool decide(Presence outcome);

  Mapping memory_;
  uint32_t slots_;
  Header* header_;
  std::atomic<uint64_t>* counts_;
  uint32_t hits_collected_ = 0;
};

struct alignas(64) LeaseTable::Header {
  std::atomic<uint64_t> guard;  // Stays zero, as does the word after the last slot's.
  std::atomic<Presence> presence;
  std::atomic<uint32_t> hits_recorded;
  std::array<std::atomic<uint32_t>, kHitsKept> hits;  // A ring of slots plus one.
  ReadHistograms reads;
  std::atomic<uint32_t> writes_end;  // Every slot that has had a write lease is below it.
  std::atomic<uint8_t> takes_write_leases;
  std::atomic<uint8_t> has_lock;
  std::atomic<uint16_t> covered_mailboxes;
};

inline void LeaseTable::claim(SlotId slot) {
  counts_[raw(slot)] += kClaim;
}

inline void LeaseTable::drop_claim(SlotId slot) {
  counts_[raw(slot)] -= kClaim;
}

inline bool LeaseTable::open_view(SlotId slot) {
  return counts_[raw(slot)].fetch_sub(kClaim - kView) % kClaim == 0;
}

inline bool LeaseTable::close_view(SlotId slot) {
  return counts_[raw(slot)].fetch_sub(kView) % kClaim == 1;
}

inline void LeaseTable::record_hit(SlotId slot) {
  const uint32_t position = header_->hits_recorded.fetch_add(1, std::memory_order_relaxed);
  header_->hits[position % kHitsKept].store(raw(slot) + 1, std::memory_order_relaxed);
}

inline void LeaseTable::prefetch_hits() const {
  __builtin_prefetch(&header_->hits_recorded, /*for writing*/ 1);
  __builtin_prefetch(counts_);
}

}  // namespace poolkv::pool
