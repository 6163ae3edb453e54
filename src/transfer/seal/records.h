// Seals a stream of bytes, as TLS would. A record is its plaintext's size, the ciphertext and the
// tag. Its number in the stream is its nonce, so none can be repeated, moved or left out.
#pragma once

#include <optional>

#include "transfer/seal/cipher.h"

namespace poolkv::transfer {

inline constexpr size_t kMaxRecordBytes = 16 * kKiB;  // Of plaintext.

class RecordWriter {
 public:
  explicit RecordWriter(const SealKey& key) : key_(key) {}
  RecordWriter(RecordWriter&&) = default;  // A copy would use the same numbers again.

  // What is left of the record under way. If there is none, it seals the front of `plain`.
  ByteSpan next(ByteSpan plain);
  // Gives the record's bytes of plaintext once all of it is sent, and zero before.
  size_t sent(size_t count);

 private:
  HeldKey key_;
  uint64_t records_ = 0;
  Bytes record_;
  size_t sent_ = 0;
};

class RecordReader {
 public:
  explicit RecordReader(const SealKey& key) : key_(key) {}
  RecordReader(RecordReader&&) = default;  // A copy would point into this one's buffer.

  // Whether `take` can go on without more bytes. If not, they go into `room`.
  bool has_input() const;
  MutableByteSpan room();
  void received(size_t count) { end_ += count; }

  // How many bytes of plaintext it has written. Empty from the first forgery on.
  std::optional<size_t> take(MutableByteSpan into);

 private:
  std::optional<size_t> next_size() const;
  bool open_next();

  HeldKey key_;
  uint64_t records_ = 0;
  Bytes buffer_;  // Made at the first read, since most dialers read no record.
  ByteSpan opened_;
  size_t begin_ = 0;  // Of the bytes that are still sealed.
  size_t end_ = 0;
  bool saw_forgery_ = false;
};

}  // namespace poolkv::transfer
