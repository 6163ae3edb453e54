#pragma once

#include <atomic>
#include <memory>

#include "owner/ipc/gateway.h"
#include "owner/ipc/lease_watch.h"
#include "owner/ipc/mapping_watch.h"
#include "owner/ipc/peer.h"
#include "owner/ipc/quarantine.h"
#include "owner/ipc/worker_memory.h"
#include "pool/mailboxes.h"
#include "pool/pool.h"
#include "protocol/fleet.h"

namespace poolkv::owner {

// One attached client. It lasts until it says that it has departed, or its program has ended and
// its quarantine is over. That may be long after its socket has closed.
struct Worker {
  WorkerId id;
  LocalPeer peer;
  std::shared_ptr<pool::LeaseTable> leases;
  MappingWatch mapping;
  pool::Mailboxes mailboxes;
  Fd socket;
  std::atomic<uint32_t> requests_in_flight = 0;
  std::atomic<Format> format{};  // None until its first message has named it.
  LeaseWatch watch;
  Quarantine quarantine;
  uint32_t mailboxes_charged = pool::kFirstMailboxes;
  bool is_gone = false;  // The core has been told.
};

// Makes the worker's own shared memory, adds it to the pool, and hands everything over. A client
// that gets only some of the files uses none of them.
Result<std::shared_ptr<Worker>> welcome(WorkerId id, LocalPeer peer, const Fd& socket,
                                        pool::Pool& pool, const protocol::Settings& settings,
                                        Duration spin, GatewayEvents& events);

// The mailbox that the answer goes to, if the request has one.
std::optional<uint32_t> mailbox_for(const protocol::WorkerRequest& request);

// For a worker's first message. Empty unless it names a format that workers may speak.
std::optional<Format> format_named_by(ByteSpan message);

// Empty if the message is not one that the client would ever send.
std::optional<protocol::WorkerRequest> parse_request(ByteSpan message, Format format);

}  // namespace poolkv::owner
