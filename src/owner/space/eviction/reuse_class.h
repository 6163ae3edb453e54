// Sorts values into classes by what is known of them. Which classes are worth keeping is learned.
//
// The blocks of a chain should fall into the same class, since the first to go wastes the rest.
#pragma once

#include "protocol/value.h"

namespace poolkv::owner {

using protocol::ReuseClass;

// A key that was not wanted before has only its size and the save that it came with.
ReuseClass class_of_new(protocol::ChainPosition position, uint32_t size);

// One that was is known by the pause before this use, and by whether it is only its second.
ReuseClass class_of_reused(ReuseClass before, Duration pause);

}  // namespace poolkv::owner
