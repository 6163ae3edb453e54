#pragma once

#include <filesystem>

#include "base/check.h"
#include "base/system.h"
#include "net/tls/credentials.h"

namespace poolkv::transfer {

// Those of a new fleet.
struct FleetCredentials {
  FleetCredentials() {
    POOLKV_CHECK(net::issue_credentials(folder).ok());
    owner = *net::Credentials::load(folder / "owner");
    master = *net::Credentials::load(folder / "master");
    tool = *net::Credentials::load(folder / "operator");
    monitor = *net::Credentials::load(folder / "monitor");
  }
  FleetCredentials(const FleetCredentials&) = delete;
  ~FleetCredentials() { std::filesystem::remove_all(folder); }

  // The owners take another fleet's files, and so drop this one's authority.
  void drop_authority() {
    const FleetCredentials other;
    using enum std::filesystem::copy_options;
    std::filesystem::copy(other.folder / "owner", folder / "owner", recursive | overwrite_existing);
    POOLKV_CHECK(!*owner.renew() && *owner.renew());
  }

  const std::filesystem::path folder =
      std::filesystem::temp_directory_path() / ("poolkv-fleet-" + std::to_string(entropy()));
  net::Credentials owner;
  net::Credentials master;
  net::Credentials tool;
  net::Credentials monitor;
};

}  // namespace poolkv::transfer
