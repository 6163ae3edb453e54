// Where an owner leaves its replies to one worker. Each request in flight has a mailbox with a
// futex, so the owner wakes the very thread that waits, and never has to queue for a worker that is
// stopped.
//
// The owner only writes here.
#pragma once

#include <memory>
#include <mutex>
#include <optional>

#include "base/clock.h"
#include "base/format.h"
#include "pool/memory.h"
#include "protocol/worker.h"

namespace poolkv::pool {

inline constexpr uint32_t kMailboxes = 4096;
// These come with a worker's admission, so no other worker can keep it from using them.
inline constexpr uint32_t kFirstMailboxes = 64;

constexpr uint32_t mailbox_of(protocol::RequestId id) {
  return raw(id) % kMailboxes;
}

class Mailboxes {
 public:
  static uint64_t bytes(uint32_t mailboxes = kMailboxes);

  // `wait` polls for `spin` before it sleeps.
  explicit Mailboxes(Mapping memory, Duration spin = {})
      : memory_(std::move(memory)), spin_(spin) {}

  void deliver(const protocol::WorkerReply& reply, Format format);
  void free_memory() const { memory_.free_from(0); }  // Once the worker will read no more.

  // The worker empties a mailbox before it sends a request that names it.
  void empty(uint32_t mailbox);
  // Ends the wait for a reply that will not come.
  void hang_up(uint32_t mailbox);
  bool is_answered(uint32_t mailbox) const;  // Or hung up.
  // True once that is so. A signal ends the wait early, and so do new arrivals.
  bool wait(uint32_t mailbox, Duration longest) const;
  std::vector<uint16_t> take_arrivals(uint32_t mailbox);
  std::optional<protocol::WorkerReply> read(uint32_t mailbox, Format format) const;

 private:
  struct Mailbox;

  Mailbox& at(uint32_t mailbox) const;
  void announce(const protocol::Arrived& arrived);

  Mapping memory_;
  Duration spin_;
  // Among the owner's threads. A worker may name one mailbox in several requests at once.
  std::unique_ptr<std::mutex> delivering_ = std::make_unique<std::mutex>();
};

}  // namespace poolkv::pool
