#include "pool/lease_table.h"

#include <algorithm>
#include <array>

namespace poolkv::pool {
namespace {

// A slot's word has its views in the low half, and its claims in the high half.
constexpr uint64_t kView = 1;
constexpr uint64_t kClaim = uint64_t{1} << 32;

constexpr uint32_t kHitsKept = 4096;

enum class Presence : uint32_t { kExpected, kArrived, kDeparted };

bool decide(std::atomic<Presence>& presence, Presence outcome) {
  Presence expected = Presence::kExpected;
  return presence.compare_exchange_strong(expected, outcome);
}

}  // namespace

struct alignas(64) LeaseTable::Header {
  std::atomic<uint64_t> guard;  // Stays zero, as does the word after the last slot's.
  std::atomic<Presence> presence;
  std::atomic<uint32_t> hits_recorded;
  std::array<std::atomic<uint32_t>, kHitsKept> hits;  // A ring of slots plus one.
};

uint64_t LeaseTable::bytes_for(uint32_t slots) {
  return sizeof(Header) + (slots + 1) * sizeof(uint64_t);
}

LeaseTable::LeaseTable(Mapping memory, uint32_t slots)
    : memory_(std::move(memory)),
      slots_(slots),
      header_(memory_.at<Header>(0)),
      counts_(memory_.at<std::atomic<uint64_t>>(sizeof(Header))) {}

void LeaseTable::claim(SlotId slot) {
  counts_[raw(slot)] += kClaim;
}

void LeaseTable::drop_claim(SlotId slot) {
  counts_[raw(slot)] -= kClaim;
}

bool LeaseTable::open_view(SlotId slot) {
  return counts_[raw(slot)].fetch_sub(kClaim - kView) % kClaim == 0;
}

bool LeaseTable::close_view(SlotId slot) {
  return counts_[raw(slot)].fetch_sub(kView) % kClaim == 1;
}

bool LeaseTable::holds(SlotId slot) const {
  return counts_[raw(slot)] != 0;
}

void LeaseTable::record_hit(SlotId slot) {
  const uint32_t position = header_->hits_recorded.fetch_add(1, std::memory_order_relaxed);
  header_->hits[position % kHitsKept].store(raw(slot) + 1, std::memory_order_relaxed);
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

bool LeaseTable::arrive() {
  return decide(header_->presence, Presence::kArrived);
}

bool LeaseTable::turn_away() {
  return decide(header_->presence, Presence::kDeparted);
}

void LeaseTable::depart() {
  header_->presence = Presence::kDeparted;
}

bool LeaseTable::has_departed() const {
  return header_->presence == Presence::kDeparted;
}

bool LeaseTable::is_intact() const {
  return header_->guard == 0 && counts_[slots_] == 0;
}

}  // namespace poolkv::pool
