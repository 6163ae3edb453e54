#include "pool/lease_table.h"

#include <unistd.h>

#include <algorithm>
#include <cstddef>

#include "base/sabotage.h"

namespace poolkv::pool {
uint64_t LeaseTable::bytes_for(uint32_t slots) {
  static_assert(sizeof(Header) - offsetof(Header, writes_end) < alignof(Header),
                "later fields must lie in old padding");
  return sizeof(Header) + (slots + 1) * sizeof(uint64_t);
}

LeaseTable::LeaseTable(Mapping memory, uint32_t slots)
    : memory_(std::move(memory)),
      slots_(slots),
      header_(memory_.at<Header>(0)),
      counts_(memory_.at<std::atomic<uint64_t>>(sizeof(Header))) {}

bool LeaseTable::holds(SlotId slot) const {
  if (raw(slot) >= slots_) {
    return false;  // The worker is a predecessor's, whose pool was smaller.
  }
  if (counts_[raw(slot)] == 0) {
    return false;
  }
  if (header_->presence == Presence::kDead) {
    return (counts_[raw(slot)] & kWrite) != 0;
  }
  // The word is read again, since a claim may have become a view just before the worker closed.
  return !has_closed() || counts_[raw(slot)] % kClaim != 0;
}

void LeaseTable::open_write(SlotId slot) {
  uint32_t end = header_->writes_end;
  while (end <= raw(slot) && !header_->writes_end.compare_exchange_weak(end, raw(slot) + 1)) {
  }
  counts_[raw(slot)] |= kWrite;
}

void LeaseTable::close_write(SlotId slot) {
  counts_[raw(slot)] &= ~kWrite;
}

void LeaseTable::promise_write_leases() {
  header_->takes_write_leases = 1;
}

bool LeaseTable::keep_only_writes(std::span<const SlotId> reserved) {
  // Such a client does not close while it has a slot in place.
  if (header_->takes_write_leases == 0 && header_->presence == Presence::kArrived) {
    for (const SlotId slot : reserved) {
      open_write(slot);
    }
  }
  const uint32_t end = std::min(header_->writes_end.load(), slots_);
  if (has_departed() || !is_intact() || !enforced(Safeguard::kQuarantineWrites) ||
      std::none_of(counts_, counts_ + end, [](uint64_t word) { return (word & kWrite) != 0; })) {
    return false;
  }
  header_->presence = Presence::kDead;
  return true;
}

void LeaseTable::collect_hits(std::vector<SlotId>& slots) {
  const uint32_t end = header_->hits_recorded.load(std::memory_order_relaxed);
  const uint32_t fresh = std::min(end - hits_collected_, kHitsKept);
  for (uint32_t position = end - fresh; position != end; ++position) {
    const uint32_t slot = header_->hits[position % kHitsKept].load(std::memory_order_relaxed) - 1;
    if (slot < slots_) {
      slots.push_back(SlotId{slot});
    }
  }
  hits_collected_ = end;
}

ReadHistograms& LeaseTable::read_histograms() {
  return header_->reads;
}

std::atomic<uint16_t>& LeaseTable::covered_mailboxes() {
  return header_->covered_mailboxes;
}

bool LeaseTable::decide(Presence outcome) {
  Presence expected = Presence::kExpected;
  return header_->presence.compare_exchange_strong(expected, outcome);
}

bool LeaseTable::arrive() {
  return decide(Presence::kArrived);
}

bool LeaseTable::turn_away() {
  return decide(Presence::kDeparted);
}

void LeaseTable::close() {
  header_->presence = Presence::kClosed;
}

bool LeaseTable::has_closed() const {
  return header_->presence == Presence::kClosed;
}

void LeaseTable::depart() {
  header_->presence = Presence::kDeparted;
}

bool LeaseTable::has_departed() const {
  return header_->presence == Presence::kDeparted;
}

void LeaseTable::note_lock() {
  header_->has_lock = 1;
}

bool LeaseTable::was_mapped_with_lock() const {
  return header_->has_lock != 0 && header_->presence != Presence::kExpected;
}

void LeaseTable::free_memory() const {
  memory_.free_from(getpagesize());
}

bool LeaseTable::is_intact() const {
  return header_->guard == 0 && counts_[slots_] == 0;
}

}  // namespace poolkv::pool
