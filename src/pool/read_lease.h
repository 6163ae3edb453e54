// A worker's side of a local hit.
//
// The worker claims and then looks at the entry again. The owner unpublishes and then looks at the
// claims. Whatever the order of the four, one of them sees the other.
#pragma once

#include "pool/annex.h"
#include "pool/index.h"
#include "pool/lease_table.h"

namespace poolkv::pool {

// The clock is read between the two looks, so the entry was published while the lease held. The
// suspension is read after the lease, since a renewal may have come behind a clear.
inline bool still_holds(const Index& index, const IndexRead& read, GroupId shard,
                        const Annex& annex, protocol::NamespaceId of_worker) {
  const Epoch epoch = read.entry.epoch;
  return epoch != Epoch{} && epoch == index.serving_epoch(shard) &&
         !annex.may_be_cleared(read.entry.space, of_worker) && index.still_shows(read);
}

// Gives the key's entry, with a claim on its slot.
inline std::optional<IndexEntry> claim_published(const Index& index, LeaseTable& leases,
                                                 const Digest& key, GroupId shard,
                                                 const Annex& annex,
                                                 protocol::NamespaceId of_worker) {
  const std::optional<IndexRead> read = index.find(key);
  if (!read) {
    return std::nullopt;
  }
  leases.claim(read->entry.slot);
  if (!still_holds(index, *read, shard, annex, of_worker) && enforced(Safeguard::kRecheckHits)) {
    leases.drop_claim(read->entry.slot);
    return std::nullopt;
  }
  return read->entry;
}

// For a worker that does not want the bytes.
inline bool is_published(const Index& index, const Digest& key, GroupId shard, const Annex& annex,
                         protocol::NamespaceId of_worker) {
  const std::optional<IndexRead> read = index.find(key);
  return read && still_holds(index, *read, shard, annex, of_worker);
}

}  // namespace poolkv::pool
