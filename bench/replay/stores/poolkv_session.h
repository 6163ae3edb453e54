#pragma once

#include "bench/replay/store.h"

namespace poolkv::bench {

// On the public client alone. It reads views, and writes in place.
Result<std::unique_ptr<Session>> connect_poolkv(const std::string& socket_path);

}  // namespace poolkv::bench
