#pragma once

#include <limits>

#include "master/core/crew.h"
#include "master/core/frontend/inbox.h"
#include "master/core/frontend/usual_check_in_reply.h"
#include "master/core/membership/fleet_state.h"
#include "master/core/rounds.h"

namespace poolkv::master {

class Shard;

// What the core asks of its process. No call blocks or calls the core back.
class Host {
 public:
  virtual ~Host() = default;

  // On that link thread. A batch of protocol::FromMaster arrives in order, or the link goes down.
  virtual void send(size_t link_thread, LinkId link, ByteSpan batch) = 0;
  // On the consensus thread.
  virtual void set_masters(const std::vector<protocol::MasterInfo>& masters) = 0;

  // On any thread. The one that is woken must soon call its core's `poll`.
  virtual void wake_consensus_thread() = 0;
  virtual void wake_link_thread(size_t link_thread) = 0;
  virtual void wake_writer(size_t writer) = 0;  // For Master::write.
};

// All that a master's threads have in common. Each part is safe for any of them.
struct Shared {
  Shared(Host& host, MasterId self, const FleetState& fleet, RoundSignals& needs_round, Crew& crew)
      : host(host), self(self), fleet(fleet), needs_round(needs_round), crew(crew) {}

  // Null if this master has never had a replica of it.
  Shard* shard(GroupId id) const { return shards[raw(id)]; }

  // Call these with no lock held, before waiting for anything.
  void wake_consensus_thread() {
    if (needs_round.claim_wake()) {
      host.wake_consensus_thread();
    }
  }
  void wake_link_threads() {
    for (size_t thread = 0; thread < crew.link_threads_in_use(); ++thread) {
      if (crew.doorbell(thread).signal().claim_wake()) {
        host.wake_link_thread(thread);
      }
    }
  }
  void wake_writers() {
    for (size_t writer = 0; writer < crew.threading.writers; ++writer) {
      if (crew.writer(writer).signal().claim_wake()) {
        host.wake_writer(writer);
      }
    }
  }

  Host& host;
  const MasterId self;
  const FleetState& fleet;  // Only its calls for any thread.
  RoundSignals& needs_round;
  Crew& crew;
  // One for every possible id, so that finding a shard takes no lock. Each is set once.
  std::vector<std::atomic<Shard*>> shards{size_t{std::numeric_limits<uint16_t>::max()} + 1};
  Inbox inbox;
  UsualCheckInReply usual_check_in_reply;
};

}  // namespace poolkv::master
