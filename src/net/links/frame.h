// A frame is its payload's size, the CRC32C of that size, the CRC32C of the payload, and the
// payload. The size has a checksum of its own so that a damaged one is not waited for.
#pragma once

#include <poolkv/result.h>

#include <optional>

#include "base/bytes.h"

namespace poolkv::net {

inline constexpr size_t kMaxFrameBytes = 64 * kMiB;

void append_frame(ByteSpan payload, Bytes& out);

// Cuts a stream into frames. Its memory grows with the bytes that have come, never with a size
// that is only claimed.
class FrameReader {
 public:
  // Where to read to. Then tell `filled` how much came.
  MutableByteSpan space();
  void filled(size_t size) { end_ += size; }

  // The next payload, valid until `space` is called; nothing if it is not all here yet.
  Result<std::optional<ByteSpan>> next(size_t max_bytes);

 private:
  Bytes buffer_;
  size_t begin_ = 0;
  size_t end_ = 0;
};

}  // namespace poolkv::net
