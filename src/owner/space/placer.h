#pragma once

#include <functional>
#include <optional>
#include <span>

#include "base/random.h"
#include "protocol/fleet.h"

namespace poolkv::owner {

struct Candidate {
  protocol::OwnerLoad load;  // Up to a second old.
  uint64_t pool_bytes = 0;
};

// Placement evens out the age at which owners evict. `candidates` are the live owners, this one
// among them.

// Whether a put's own owner should be one of its holders, which saves one transfer.
bool should_hold_locally(const Candidate& self, std::span<const Candidate> candidates,
                         Random& random);

// The index of an owner for one more copy. `allowed(index)` rules out those that cannot take it.
std::optional<size_t> choose_holder(std::span<const Candidate> candidates,
                                    const std::function<bool(size_t)>& allowed, Random& random);

}  // namespace poolkv::owner
