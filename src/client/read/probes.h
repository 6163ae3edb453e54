#pragma once

#include "client/read/lookup.h"

namespace poolkv::client {

// Enough to cover a round trip, and within what an owner has under way for all its workers. Those
// behind the end of a prefix are asked for in vain, but spare the save that follows its lookups.
inline constexpr size_t kBatchesUnderWay = 6;

// As for_each_finding, for a Want that takes no views. A long chain has several batches under way,
// so that the worker, its owner and the masters all work at once.
void for_each_probe(Connection& connection, Keys keys, Want want, Deadline& deadline,
                    const std::function<bool(const Finding&)>& take);

}  // namespace poolkv::client
