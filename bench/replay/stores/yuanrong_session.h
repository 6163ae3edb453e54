// openYuanrong's client is a C++ library in its wheel. The session on it is a module that is built
// only where `make peers` has installed that wheel, and loaded only by workers that need it.
#pragma once

#include "bench/replay/store.h"

namespace poolkv::bench {

// Connects to the host's worker, as openYuanrong calls its daemon. With `exclusive`, each thread
// gets a connection of its own, which is faster. Null on failure, with the reason in `error`.
extern "C" [[gnu::visibility("default")]] Session* connect_yuanrong(uint16_t port, bool exclusive,
                                                                    std::string& error);

}  // namespace poolkv::bench
