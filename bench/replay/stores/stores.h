// The stores that can be replayed against. Those that are started stop with their Store.
#pragma once

#include "bench/replay/store.h"

namespace poolkv::bench {

Result<std::unique_ptr<Store>> start_poolkv(const StoreOptions& options);
// The cluster that `poolkv up --dir` started.
Result<std::unique_ptr<Store>> attach_poolkv(const std::string& dir);

// A server for each host, with keys hashed over them. Redis keeps one copy, in an R-th of the
// memory: as much for each copy as the others have, and none of their work for the other copies.
Result<std::unique_ptr<Store>> start_redis(const StoreOptions& options);

// Mooncake Store over TCP: a master, and on each host a process that holds its memory.
Result<std::unique_ptr<Store>> start_mooncake(const StoreOptions& options);

}  // namespace poolkv::bench
