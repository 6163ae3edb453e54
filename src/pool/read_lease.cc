#include "pool/read_lease.h"

namespace poolkv::pool {

std::optional<IndexEntry> claim_published(const Index& index, LeaseTable& leases, const Digest& key,
                                          GroupId shard) {
  const std::optional<Sighting> sighting = index.find(key);
  if (!sighting) {
    return std::nullopt;
  }
  const IndexEntry& entry = sighting->entry;
  leases.claim(entry.slot);
  // The clock is read between the two looks, so the entry was published while the lease held.
  const bool granted = entry.epoch != Epoch{} && entry.epoch == index.serving_epoch(shard);
  if (!granted || !index.still_shows(*sighting)) {
    leases.drop_claim(entry.slot);
    return std::nullopt;
  }
  return entry;
}

}  // namespace poolkv::pool
