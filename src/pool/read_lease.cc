#include "pool/read_lease.h"

namespace poolkv::pool {
namespace {

// The clock is read between the two looks, so the entry was published while the lease held.
bool still_holds(const Index& index, const Sighting& sighting, GroupId shard) {
  const Epoch epoch = sighting.entry.epoch;
  return epoch != Epoch{} && epoch == index.serving_epoch(shard) && index.still_shows(sighting);
}

}  // namespace

std::optional<IndexEntry> claim_published(const Index& index, LeaseTable& leases, const Digest& key,
                                          GroupId shard) {
  const std::optional<Sighting> sighting = index.find(key);
  if (!sighting) {
    return std::nullopt;
  }
  leases.claim(sighting->entry.slot);
  if (!still_holds(index, *sighting, shard)) {
    leases.drop_claim(sighting->entry.slot);
    return std::nullopt;
  }
  return sighting->entry;
}

bool is_published(const Index& index, const Digest& key, GroupId shard) {
  const std::optional<Sighting> sighting = index.find(key);
  return sighting && still_holds(index, *sighting, shard);
}

}  // namespace poolkv::pool
