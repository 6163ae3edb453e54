// From `--cards` to interfaces and their listening sockets.
#pragma once

#include "owner/daemon/options.h"
#include "transfer/tcp/tcp_transport.h"

namespace poolkv::owner {

struct OwnCards {
  std::vector<transfer::CardOption> cards;
  std::vector<Fd> listeners;

  std::vector<std::string> addresses() const;  // For protocol::OwnerIdentity.
};

// Each card listens on the port of `listening`, which is the socket of `--listen`.
Result<OwnCards> open_cards(const Options& options, const Fd& listening);

}  // namespace poolkv::owner
