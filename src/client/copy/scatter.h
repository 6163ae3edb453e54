#pragma once

#include <poolkv/types.h>

#include <algorithm>

namespace poolkv::client {

inline size_t room_in(const Scatter& buffers) {
  size_t room = 0;
  for (const MutableByteSpan buffer : buffers) {
    room += buffer.size();
  }
  return room;
}

// Appends the parts of `buffers` in which `size` bytes from `offset` on lie. None is empty.
inline void append_stretch(const Scatter& buffers, size_t offset, size_t size, Scatter& parts) {
  for (auto buffer = buffers.begin(); buffer != buffers.end() && size > 0; ++buffer) {
    const size_t skipped = std::min(offset, buffer->size());
    offset -= skipped;
    if (const size_t length = std::min(size, buffer->size() - skipped); length > 0) {
      parts.push_back(buffer->subspan(skipped, length));
      size -= length;
    }
  }
}

}  // namespace poolkv::client
