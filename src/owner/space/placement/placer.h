// What an owner decides from the whole fleet's loads. `candidates` are the live owners, this one
// among them.
//
// Placement evens out the age at which owners evict. An eviction frees a value on all its holders,
// so an owner that takes in too little shows it as spare room, and one that takes in too much shows
// it, sooner, in its turnover.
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

// Whether a put's own owner should be one of its holders, which saves one transfer.
// `writing` is the bytes a second that its own workers put.
bool should_hold_locally(const Candidate& self, double writing,
                         std::span<const Candidate> candidates);

// The index of an owner for one more copy. `allowed(index)` rules out those that cannot take it.
std::optional<size_t> choose_holder(std::span<const Candidate> candidates,
                                    const std::function<bool(size_t)>& allowed, Random& random);

// The mean of what the owners have learned. All must go by the same weights, since a chain lasts
// only as long as the owner that thinks least of it allows.
protocol::ReuseWeights agreed_weights(std::span<const Candidate> candidates);

}  // namespace poolkv::owner
