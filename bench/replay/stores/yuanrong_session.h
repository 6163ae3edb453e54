// openYuanrong's client is a C++ library in its wheel. The session on it is a module that is built
// only where `make peers` has installed that wheel, and loaded only by workers that need it.
#pragma once

#include "bench/replay/store.h"

namespace poolkv::bench {

// Connects to the host's worker, as openYuanrong calls its daemon. Up to `exclusive` threads
// get a connection of their own, which is faster. No call moves more than `batch_bytes`, but for
// one large value. Null on failure, with the reason in `error`.
extern "C" [[gnu::visibility("default")]] Session* connect_yuanrong(
    uint16_t port, uint32_t exclusive, size_t batch_bytes, const Needs& needs, std::string& error);

}  // namespace poolkv::bench
