#pragma once

#include "client/attach/attachment.h"

namespace poolkv::client {

// What the caller of `reserve` writes to: a lone mapping, either of fresh pages or of the slot's
// own room. Its end unmaps it.
//
// While it maps the room, it answers for it. Its write lease ends, and the owner hears that the
// room is abandoned, only when no store can land there any more.
class SlotBuffer {
 public:
  // The room must not be empty.
  static Result<std::shared_ptr<SlotBuffer>> make(const Slot& slot, ReserveOptions options,
                                                  Deadline& deadline);
  // On a thread of its own, since that takes time in proportion to their size.
  static void end_in_background(std::vector<Buffer> buffers);

  SlotBuffer(const SlotBuffer&) = delete;
  ~SlotBuffer();

  MutableByteSpan bytes() const { return bytes_; }
  bool began_in_pool() const { return began_in_pool_; }
  bool is_in_pool() const { return room_ != nullptr; }

  // These leave the room to the slot, as it is now. After the first, the bytes fault. After the
  // second, they are a copy in this process's own pages.
  void unmap_room();
  Result<> copy_out_of_room(Deadline& deadline);

 private:
  SlotBuffer();

  Result<> map_fresh_pages(size_t bytes);
  Result<> map_room(const Slot& slot, Deadline& deadline);

  MutableByteSpan mapping_;
  MutableByteSpan bytes_;
  bool began_in_pool_ = false;
  WriteLease room_;
};

}  // namespace poolkv::client
