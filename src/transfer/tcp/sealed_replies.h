// The replies that a source has yet to send on a sealed link. They are sealed once and kept until
// the socket has taken them, since the pool may change meanwhile. Short chunks go together.
#pragma once

#include "transfer/tcp/spool.h"
#include "transfer/tcp/wire.h"

namespace poolkv::transfer {

class SealedReplies {
 public:
  SealedReplies(const FrameMac::Key& header_key, const SealKey& secret)
      : mac_(header_key), secret_(secret), key_(key_of_loan(secret, loan_)) {}
  SealedReplies(SealedReplies&&) = default;  // A copy would use the same nonces again.

  // Signs and takes as many of the unsigned frames as it has room for.
  void take(Bytes& frames);

  // Nothing can follow a chunk in a slot of the spool until that is sent.
  bool has_room_for_chunk(size_t size) const;
  // `header` is the chunk's frame, behind a format's mark if one is due. It takes those too.
  void take_chunk(Bytes& header, const ChunkPlace& place, ByteSpan plain, protocol::LoanId loan,
                  const std::optional<PoolRange>& slot = {});

  bool empty() const { return end_ == 0 && spooled_.bytes.empty(); }
  // The first of these goes first.
  ByteSpan buffered() {
    return end_ > 0 ? buffer_.bytes().first(end_).subspan(begin_) : ByteSpan();
  }
  const PoolRange& spooled() const { return spooled_; }
  void sent(size_t count);

 private:
  FrameMac mac_;
  HeldKey secret_;
  protocol::LoanId loan_{};  // The latest chunk's, with its key and its nonce.
  HeldKey key_;
  uint64_t number_ = 0;
  ChunkBuffer buffer_;
  size_t begin_ = 0;
  size_t end_ = 0;
  PoolRange spooled_;
};

}  // namespace poolkv::transfer
