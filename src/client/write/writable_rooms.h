#pragma once

#include <poolkv/lease.h>

#include "client/attach/guarded_mapping.h"

namespace poolkv::client {

// The rooms of several slots, and no other byte of the pool, writable for as long as this exists.
//
// Rooms that lie together are mapped as one run. That spares calls to the kernel, and a long run
// has whole huge pages. See journal/one-pass.md.
class WritableRooms {
 public:
  WritableRooms() = default;
  WritableRooms(const WritableRooms&) = delete;
  ~WritableRooms() { unmap_guarded(mapped_.mapping); }

  // False if that would make too many runs.
  bool add(const Slot& slot);
  // Once, when all have been added.
  Result<> map();
  MutableByteSpan of(const Slot& slot) const;

 private:
  std::vector<ByteSpan> runs_;
  std::vector<size_t> segments_;  // One for each run.
  MappedParts mapped_;
};

}  // namespace poolkv::client
