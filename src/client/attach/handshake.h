#pragma once

#include <sys/types.h>

#include <string>
#include <vector>

#include "client/deadline.h"
#include "pool/annex.h"
#include "pool/index.h"
#include "pool/lease_table.h"
#include "pool/mailboxes.h"
#include "protocol/fleet.h"

namespace poolkv::client {

// All that an owner gives a worker, mapped.
struct Handover {
  Fd socket;
  uint64_t pool_bytes;
  protocol::Settings settings;
  pool::Index index;
  pool::LeaseTable leases;
  pool::Mailboxes mailboxes;
  std::vector<pool::Mapping> segments;  // Read-only.
  std::shared_ptr<const pool::Annex> annex;
  Format format{};    // Of the requests and replies.
  ino_t pool_id = 0;  // The inode of its first segment, which a kept pool keeps.
};

// Fails at once if nothing listens, and waits for an owner that is still starting.
Result<Handover> shake_hands(const std::string& socket_path, Deadline& deadline);

}  // namespace poolkv::client
