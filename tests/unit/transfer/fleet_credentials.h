#pragma once

#include <filesystem>

#include "base/check.h"
#include "base/system.h"
#include "net/tls/credentials.h"

namespace poolkv::transfer {

// Those of a new fleet.
struct FleetCredentials {
  FleetCredentials() {
    const auto folder =
        std::filesystem::temp_directory_path() / ("poolkv-fleet-" + std::to_string(entropy()));
    POOLKV_CHECK(net::issue_credentials(folder).ok());
    owner = *net::Credentials::load(folder / "owner");
    master = *net::Credentials::load(folder / "master");
    tool = *net::Credentials::load(folder / "operator");
    monitor = *net::Credentials::load(folder / "monitor");
    std::filesystem::remove_all(folder);
  }

  net::Credentials owner;
  net::Credentials master;
  net::Credentials tool;
  net::Credentials monitor;
};

}  // namespace poolkv::transfer
