#include "pool/index.h"

#include <bit>

#include "base/check.h"
#include "base/sabotage.h"

namespace poolkv::pool {
namespace {

constexpr uint64_t kShards = uint64_t{1} << 16;  // The fleet's real number is learnt later.
// It tells a client of release 0.1 that the shard is served, so that it asks, and is refused.
constexpr Epoch kEpochOfNoEntry{UINT32_MAX};

uint32_t head_count(uint32_t slots) {
  return std::bit_ceil(slots / 4 + 1);
}

}  // namespace

uint64_t Index::bytes_for(uint32_t slots) {
  static_assert(sizeof(Entry) == 64 && sizeof(ServingLease) == 16, "the layout is frozen");
  return kShards * sizeof(ServingLease) + slots * sizeof(Entry) + head_count(slots) * sizeof(Link);
}

Index::Index(Mapping memory, uint32_t slots)
    : memory_(std::move(memory)),
      slots_(slots),
      head_mask_(head_count(slots) - 1),
      leases_(memory_.at<ServingLease>(0)),
      entries_(reinterpret_cast<Entry*>(leases_ + kShards)),
      heads_(reinterpret_cast<Link*>(entries_ + slots)) {}

void Index::populate(uint16_t shards, uint32_t slots) const {
  memory_.populate(leases_, leases_ + shards + 1);
  memory_.populate(entries_, entries_ + slots);
  memory_.populate(heads_, heads_ + head_mask_ + 1);
}

bool Index::is_full(const Link& head) const {
  int length = 0;
  for (uint32_t link = head; link != 0; link = entries_[link - 1].next) {
    ++length;
  }
  return length == kLongestChain;
}

void Index::publish(const IndexEntry& published) {
  POOLKV_CHECK(raw(published.slot) < slots_);
  unpublish(published.key);
  Entry& entry = entries_[raw(published.slot)];
  POOLKV_CHECK(entry.version % 2 == 0);
  Link& head = head_of(published.key);
  if (is_full(head)) {
    return;
  }
  entry.key_high = published.key.high;
  entry.key_low = published.key.low;
  entry.offset = published.extent.offset;
  entry.size = published.extent.size;
  entry.epoch = published.epoch;
  entry.castagnoli_crc = published.checksum.castagnoli;
  entry.ieee_crc = *published.checksum.ieee;
  entry.has_space = true;
  entry.space = published.space;
  entry.was_copied = !published.was_in_place || !enforced(Safeguard::kDistrustInPlace);
  entry.next = head.load();
  ++entry.version;
  head = raw(published.slot) + 1;
}

void Index::set_ieee_crc(SlotId slot, uint32_t crc) {
  POOLKV_CHECK(raw(slot) < slots_);
  if (ieee_crc(slot) != crc) {  // A store would take the line from every reader's cache.
    entries_[raw(slot)].ieee_crc = crc;
  }
}

uint32_t Index::ieee_crc(SlotId slot) const {
  return entries_[raw(slot)].ieee_crc;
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
  const bool hides = epoch != Epoch{} && enforced(Safeguard::kHideFromOlder);
  lease.epoch_for_older = hides ? kEpochOfNoEntry : epoch;
  lease.deadline = deadline;
}

}  // namespace poolkv::pool
