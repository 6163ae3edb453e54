#pragma once

#include "bench/replay/store.h"

namespace poolkv::bench {

struct MooncakeClientOptions {
  std::string libpython;
  std::string site_packages;
  uint16_t master_port = 0;
  uint32_t replicas = 2;
};

// Starts a Python interpreter in this process, so call it once at most.
Result<std::unique_ptr<Session>> connect_mooncake(const MooncakeClientOptions& options,
                                                  const Needs& needs);

}  // namespace poolkv::bench
