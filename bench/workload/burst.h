// The same requests in the same order, but faster for a while. An ideal LRU hits as often as
// without that, so whatever is lost in a burst or after it is the store's doing.
#pragma once

#include "bench/workload/generate.h"

namespace poolkv::bench {

// Multiplies the rate from just before the middle of the run, for five seconds or a sixth of a
// shorter run. The trace ends sooner for it.
void add_burst(Trace& trace, double factor);

// `chat` for 30 seconds, five of them at three times the load.
Trace generate_burst(Recipe recipe);

}  // namespace poolkv::bench
