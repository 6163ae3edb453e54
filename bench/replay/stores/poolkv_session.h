#pragma once

#include "bench/replay/store.h"

namespace poolkv::bench {

// On the public client alone. It reads views, and writes into slots.
Result<std::unique_ptr<Session>> connect_poolkv(const std::string& socket_path);
// The same, but it copies to and from buffers of its own.
Result<std::unique_ptr<Session>> connect_poolkv_with_copies(const std::string& socket_path,
                                                            const Needs& needs);

}  // namespace poolkv::bench
