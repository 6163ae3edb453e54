#pragma once

#include <absl/container/flat_hash_map.h>

#include "master/core/frontend/link_gate.h"
#include "master/core/frontend/load_shedder.h"
#include "master/core/frontend/read_queue.h"
#include "master/core/frontend/request_batch.h"

namespace poolkv::master {

// The core of one link thread, which has a share of the links from owners and operators. Each poll
// serves all the renewals and writes that have come, but only a slice of the reads. So the sockets
// are always read promptly, and nothing waits behind the queue of reads but reads.
class Frontend {
 public:
  Frontend(Shared& shared, size_t thread, size_t reads_in_slice);

  // `name` is the peer's own word.
  void on_link_up(LinkId link, protocol::Party party, std::string name);
  // `now` is read after the bytes arrived. False if they are garbage, or not this peer's to send:
  // close the link.
  [[nodiscard]] bool on_batch(LinkId id, ByteSpan batch, Time now);
  void on_link_down(LinkId link);
  // Serves some reads, and sends what is due. Call it after each round of events, and at the time
  // that it returns.
  Time poll(Time now);

  // For the simulator.
  uint64_t served_reads() const { return served_reads_; }
  LoadShedder& shedder() { return shedder_; }
  // For any thread.
  uint64_t refused_reads() const { return refused_reads_; }

 private:
  struct Link {
    LinkGate gate;
    std::shared_ptr<LinkQueue> queue;
    protocol::FleetId fleet{};  // By its last check-in.
    bool has_spoken = false;    // In this lazy turn.
  };

  void take(LinkId id, Link& link, protocol::ToMaster& message, Time now);
  void enqueue(QueuedRead read);
  void take_slice(Time now);
  bool serves(protocol::FleetId fleet) const;
  void refuse(const Request& read);
  void attend(LinkQueue& link);
  void end_lazy_turn(Time now);
  void flush(LinkId link);

  Shared& shared_;
  const size_t thread_;
  const size_t reads_in_slice_;
  absl::flat_hash_map<LinkId, Link> links_;
  RequestBatch batch_{shared_};  // What the next poll serves.
  ReadQueue reads_;
  std::vector<LinkId> attended_;  // The next poll sends what they have.
  LoadShedder shedder_;
  uint64_t served_reads_ = 0;
  std::atomic<uint64_t> refused_reads_ = 0;
  Time next_lazy_turn_;

  // These are empty between calls, and kept for their memory.
  std::vector<LinkId> due_;
  protocol::Batches batches_;
};

}  // namespace poolkv::master
