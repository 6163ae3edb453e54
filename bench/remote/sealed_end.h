#pragma once

#include "transfer/seal/chunk_buffer.h"
#include "transfer/seal/cipher.h"

namespace poolkv::bench {

// One end of a blocking socket that carries sealed chunks one way, with no headers. A fork before
// any use makes the other end. Both must be given the same sizes, in the same order.
class SealedEnd {
 public:
  SealedEnd();

  void send(int socket, ByteSpan bytes);
  void receive(int socket, MutableByteSpan room);

 private:
  transfer::SealKey key_{};
  uint64_t chunks_ = 0;
  transfer::ChunkBuffer buffer_;
};

}  // namespace poolkv::bench
