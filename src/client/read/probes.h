#pragma once

#include "client/read/lookup.h"

namespace poolkv::client {

// As for_each_finding, for a Want that takes no views. A long chain has several batches under way,
// so that the worker, its owner and the masters all work at once.
void for_each_probe(Connection& connection, Keys keys, Want want, Deadline& deadline,
                    const std::function<bool(const Finding&)>& take);

}  // namespace poolkv::client
