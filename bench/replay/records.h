#pragma once

#include "bench/replay/director.h"

namespace poolkv::bench {

// A line for each request, so that the waits on many machines can be merged.
std::string records_csv(const Trace& trace, const Recording& recording);

}  // namespace poolkv::bench
