// Conversations whose whole shape is drawn from the seed, so that a policy meets traffic that
// nobody had in mind: chains of a few blocks or of hundreds, heavy-tailed pauses, forks, and any
// sizes.
#pragma once

#include <string>

#include "bench/workload/generate.h"

namespace poolkv::bench {

Trace generate_drawn(const Recipe& recipe);

// The shape that the seed draws, in a line.
std::string describe_drawn(uint64_t seed);

}  // namespace poolkv::bench
