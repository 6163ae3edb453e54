#include "pool/index.h"

#include <bit>

#include "base/check.h"

namespace poolkv::pool {
namespace {

constexpr uint64_t kShards = uint64_t{1} << 16;  // The fleet's real number is learnt later.

// Chains are a few entries long, but a reader that is overtaken can be led from one into another.
constexpr int kLongestWalk = 64;

uint32_t head_count(uint32_t slots) {
  return std::bit_ceil(slots / 4 + 1);
}

}  // namespace

// Every access here is sequentially consistent. For loads that is free on x86 and cheap on Arm, and
// it makes spec/read_lease.pml a model of this very code.
struct Index::ServingLease {
  std::atomic<Epoch> epoch;
  std::atomic<Time> deadline;
};

struct alignas(64) Index::Entry {
  std::atomic<uint64_t> version;  // Odd while published. The fields change only while it is even.
  std::atomic<uint64_t> key_high;
  std::atomic<uint64_t> key_low;
  std::atomic<uint64_t> offset;
  std::atomic<uint32_t> size;
  std::atomic<Epoch> epoch;
  Link next;

  bool is_for(const Digest& key) const { return key_low == key.low && key_high == key.high; }
};

uint64_t Index::bytes_for(uint32_t slots) {
  return kShards * sizeof(ServingLease) + slots * sizeof(Entry) + head_count(slots) * sizeof(Link);
}

Index::Index(Mapping memory, uint32_t slots)
    : memory_(std::move(memory)),
      slots_(slots),
      head_mask_(head_count(slots) - 1),
      leases_(memory_.at<ServingLease>(0)),
      entries_(reinterpret_cast<Entry*>(leases_ + kShards)),
      heads_(reinterpret_cast<Link*>(entries_ + slots)) {}

Index::Link& Index::head_of(const Digest& key) const {
  return heads_[key.low & head_mask_];
}

void Index::publish(const IndexEntry& published) {
  POOLKV_CHECK(raw(published.slot) < slots_);
  unpublish(published.key);
  Entry& entry = entries_[raw(published.slot)];
  POOLKV_CHECK(entry.version % 2 == 0);
  Link& head = head_of(published.key);
  entry.key_high = published.key.high;
  entry.key_low = published.key.low;
  entry.offset = published.extent.offset;
  entry.size = published.extent.size;
  entry.epoch = published.epoch;
  entry.next = head.load();
  ++entry.version;
  head = raw(published.slot) + 1;
}

void Index::unpublish(const Digest& key) {
  for (Link* link = &head_of(key); *link != 0; link = &entries_[*link - 1].next) {
    Entry& entry = entries_[*link - 1];
    if (entry.is_for(key)) {
      ++entry.version;
      *link = entry.next.load();
      return;
    }
  }
}

void Index::set_serving_lease(GroupId shard, Epoch epoch, Time deadline) {
  ServingLease& lease = leases_[raw(shard)];
  if (lease.epoch != epoch) {
    lease.deadline = Time();  // So that neither epoch is ever seen with the other's deadline.
    lease.epoch = epoch;
  }
  lease.deadline = deadline;
}

std::optional<Sighting> Index::find(const Digest& key) const {
  uint32_t link = head_of(key);
  for (int step = 0; link != 0 && step < kLongestWalk; ++step) {
    const Entry& entry = entries_[link - 1];
    const uint64_t version = entry.version;
    if (version % 2 == 1 && entry.is_for(key)) {
      return Sighting{{key, SlotId{link - 1}, {entry.offset, entry.size}, entry.epoch}, version};
    }
    link = entry.next;
  }
  return std::nullopt;
}

bool Index::still_shows(const Sighting& sighting) const {
  return entries_[raw(sighting.entry.slot)].version == sighting.version;
}

Epoch Index::serving_epoch(GroupId shard) const {
  const ServingLease& lease = leases_[raw(shard)];
  const Epoch epoch = lease.epoch;
  const Time deadline = lease.deadline;
  return lease.epoch == epoch && Clock::now() < deadline ? epoch : Epoch{};
}

}  // namespace poolkv::pool
