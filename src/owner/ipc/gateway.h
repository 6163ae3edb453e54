// The owner's door for its workers: a Unix socket that hands over the shared memory and then
// carries their requests.
#pragma once

#include <poolkv/result.h>
#include <sys/types.h>

#include <memory>
#include <optional>
#include <string>

#include "net/io/event_loop.h"
#include "owner/ipc/peer.h"
#include "pool/pool.h"
#include "protocol/fleet.h"
#include "protocol/worker.h"

namespace poolkv::owner {

struct GatewayOptions {
  std::string socket_path;
  std::optional<gid_t> group;  // Its members may attach, besides root and the owner's own user.
  size_t max_workers = 1024;
  Duration spin{};  // How long a worker polls for a reply before it sleeps.
};

struct WorkerFacts {
  uint32_t workers = 0;
  uint32_t oldest_lease_pid = 0;  // Zero if no lease has been held for long.
  uint32_t oldest_lease_seconds = 0;
};

// Called on the loop's thread, with none of its locks held.
class GatewayEvents {
 public:
  virtual ~GatewayEvents() = default;

  virtual void on_request(WorkerId worker, const protocol::WorkerRequest& request) = 0;
  virtual std::vector<SlotId> slots_reserved_by(WorkerId worker) = 0;
  // Once. It will ask nothing more, and can touch the pool only where its lease table says.
  virtual void on_worker_gone(WorkerId worker) = 0;

  // Before it gets any file, and once it holds nothing any more. An error refuses it.
  virtual Result<> on_worker_added(WorkerId /*worker*/, const LocalPeer& /*peer*/,
                                   const Fd& /*leases*/) {
    return {};
  }
  virtual void on_worker_removed(WorkerId /*worker*/) {}
};

class Gateway {
 public:
  // Takes the socket's path, before the slow work of making a pool. Workers that connect wait.
  static Result<std::unique_ptr<Gateway>> open(const GatewayOptions& options);

  // Closes every connection and removes the socket. The loop must have stopped.
  virtual ~Gateway() = default;

  // Lets workers in. Once, on the loop's thread; all of these must outlive the gateway.
  virtual void admit(net::EventLoop& loop, pool::Pool& pool, const protocol::Settings& settings,
                     GatewayEvents& events) = 0;

  // These are for any thread, and never block.
  virtual void reply(WorkerId worker, const protocol::WorkerReply& reply) = 0;
  [[nodiscard]] virtual bool lend(WorkerId worker, const protocol::Lent& lent,
                                  std::span<const int> sockets) = 0;
  virtual WorkerFacts facts() const = 0;
  // Whether new workers can find the socket. One that has been deleted is soon made again.
  virtual bool is_reachable() const = 0;
};

}  // namespace poolkv::owner
