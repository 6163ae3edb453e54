// What a worker holds of its owner's pool. Both kinds may outlive their Client, and may be moved
// between threads. A forked child can only destroy them, and faults if it touches their bytes.
#pragma once

#include <poolkv/types.h>

#include <cstdint>
#include <memory>

namespace poolkv {

namespace client {
class Attachment;

// The attachment counts its views and slots itself, and lasts until they have ended.
struct KeepAttachment {
  void operator()(Attachment* /*attachment*/) const {}
};
using AttachmentHandle = std::unique_ptr<Attachment, KeepAttachment>;
}  // namespace client

// A read lease. Its bytes do not change until it is destroyed, whatever happens to the key, the
// owner or the Client. They have matched their checksum, unless the owner trusts its memory.
class POOLKV_API View {
 public:
  View(View&& other) noexcept = default;
  View& operator=(View&& other) noexcept;
  ~View();

  ByteSpan bytes() const { return bytes_; }
  bool was_local() const { return was_local_; }  // No byte crossed the network for this read.

 private:
  friend class client::Attachment;
  View() = default;

  client::AttachmentHandle attachment_;
  ByteSpan bytes_;
  uint32_t slot_ = 0;
  uint32_t checksum_ = 0;
  uint16_t segment_ = 0;
  bool was_local_ = false;
};

// Room in the pool for one value, and a buffer: that room itself if it was reserved in place, or
// else this process's own memory, which a commit copies there. Destroying it without a commit
// aborts the put.
class POOLKV_API Slot {
 public:
  Slot(Slot&& other) noexcept = default;
  Slot& operator=(Slot&& other) noexcept;
  ~Slot();

  MutableByteSpan buffer() const { return pages_ ? buffer_ : MutableByteSpan(); }

  // Returns once the value is saved. Whatever the result, the buffer is no longer the caller's,
  // and to touch it faults.
  Result<> commit(PutOptions options = {}, Timeout timeout = kDefaultTimeout);
  // For a buffer that something may go on writing to. It then outlasts the commit, and is the
  // caller's until the slot is destroyed. One that is in place is copied out of the pool for that.
  void keep_after_commit() { is_kept_ = true; }

 private:
  friend class client::Attachment;
  Slot() = default;

  client::AttachmentHandle attachment_;  // For as long as it has its room.
  std::shared_ptr<void> pages_;          // Its end unmaps the buffer.
  MutableByteSpan buffer_;
  const std::byte* room_ = nullptr;  // In the pool, and read-only.
  uint32_t room_bytes_ = 0;
  uint32_t serial_ = 0;
  uint32_t slot_ = 0;
  uint16_t segment_ = 0;
  bool is_kept_ = false;
  uint64_t key_high_ = 0;
  uint64_t key_low_ = 0;
};

}  // namespace poolkv
