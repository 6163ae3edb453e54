#pragma once

#include "client/attach/attachment.h"
#include "client/copy/copy_threads.h"

namespace poolkv::client {

// Receives the values of one loan straight into the caller's buffers. The links go back to the
// owner when this ends.
class DirectRead {
 public:
  struct Value {
    uint16_t position = 0;  // In the request.
    uint32_t size = 0;
    std::optional<Scatter> into;  // Exactly its size. Without it, the bytes are dropped.
    bool has_come = false;        // Whole, in time, and with the right checksum. Set by `judge`.
  };

  DirectRead(Attachment& owner, BorrowedLinks links);
  DirectRead(const DirectRead&) = delete;
  ~DirectRead();

  std::span<Value> values() { return values_; }  // In order of position.
  size_t cards() const { return *loan_.cards; }
  size_t links() const { return sockets_.size(); }
  // Different links may be drained at once.
  void drain(size_t link, CopyThreads::Permit& permit);
  void judge();
  // Whether a holder has turned some value down, as it does when many hosts want that at once.
  bool was_declined() const { return was_declined_; }

 private:
  class Receiver;

  Value& value_at(uint16_t position);
  bool may_believe() const;
  void note_bytes(size_t count, bool are_first);
  // When to give it up.
  Time due(const protocol::LentLink& link, bool has_begun, bool is_loading) const;
  bool await_bytes(const Fd& socket, Time due, CopyThreads::Permit& permit);

  Attachment& owner_;
  const protocol::Loan loan_;
  const std::vector<Fd> sockets_;
  std::vector<Value> values_;
  // These two have an entry for each link.
  protocol::Return return_;
  std::vector<std::vector<std::optional<Checksum>>> checksums_;  // Of the pieces that have come.
  // Of all links together.
  std::atomic<size_t> bytes_ = 0;
  std::atomic<bool> was_declined_ = false;
  std::atomic<Time> last_progress_{};
  std::atomic<size_t> flowing_links_ = 0;  // They have begun, and not ended.
};

}  // namespace poolkv::client
