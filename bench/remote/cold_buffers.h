#pragma once

#include <array>
#include <utility>
#include <vector>

#include "base/bytes.h"

namespace poolkv::bench {

// A caller's memory, touched beforehand. It is handed out round and round, so that a buffer is as
// cold as a bare copy's. One thread at a time.
class ColdBuffers {
 public:
  explicit ColdBuffers(uint64_t bytes) : pages_(bytes / sizeof(Page) + 1) {}

  MutableByteSpan take(uint64_t bytes) {
    if (left_.size() < bytes) {
      left_ = std::as_writable_bytes(std::span(pages_));
    }
    return std::exchange(left_, left_.subspan(bytes)).first(bytes);
  }

 private:
  struct alignas(4096) Page {
    std::array<std::byte, 4096> bytes{};
  };

  std::vector<Page> pages_;
  MutableByteSpan left_;
};

}  // namespace poolkv::bench
