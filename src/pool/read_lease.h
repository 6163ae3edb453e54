#pragma once

#include "pool/index.h"
#include "pool/lease_table.h"

namespace poolkv::pool {

// A worker's side of a local hit: gives the key's entry, with a claim on its slot.
//
// The worker claims and then looks at the entry again. The owner unpublishes and then looks at the
// claims. Whatever the order of the four, one of them sees the other.
std::optional<IndexEntry> claim_published(const Index& index, LeaseTable& leases, const Digest& key,
                                          GroupId shard);

// The same question, for a worker that does not want the bytes.
bool is_published(const Index& index, const Digest& key, GroupId shard);

}  // namespace poolkv::pool
