#pragma once

#include "net/io/address.h"
#include "owner/core/repair/scrubber.h"
#include "owner/ipc/gateway.h"
#include "service/daemon.h"

namespace poolkv::owner {

struct Options {
  service::DaemonOptions daemon{.listen = "127.0.0.1:7200", .http = "127.0.0.1:9200"};
  std::string machine;
  std::string advertise;
  std::string socket;
  std::string socket_group;
  uint64_t pool_bytes = 0;
  bool no_huge_pages = false;
  bool encrypt_data = false;
  std::string congestion_control = "cubic";
  unsigned transfer_threads = 0;
  Duration drain_timeout = 60s;
  uint64_t scrub_rate = kDefaultScrubRate;
};

void add_flags(service::Flags& flags, Options& options);

// What follows from the options, or why they make no sense.
Result<protocol::OwnerIdentity> identity_of(const Options& options, const net::Address& listening);
Result<GatewayOptions> gateway_options(const Options& options);

}  // namespace poolkv::owner
