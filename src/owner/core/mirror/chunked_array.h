#pragma once

#include <cstddef>
#include <vector>

#include "base/bytes.h"

namespace poolkv::owner {

// An array that takes and frees its memory a chunk at a time, so no step copies or frees much.
template <class T>
class ChunkedArray {
 public:
  static constexpr size_t kChunkBytes = 64 * kKiB;

  size_t size() const { return size_; }
  size_t bytes() const { return chunks_.size() * kChunkBytes; }

  T& operator[](size_t index) { return chunks_[index / kInChunk][index % kInChunk]; }
  const T& operator[](size_t index) const { return chunks_[index / kInChunk][index % kInChunk]; }

  void push_back(const T& item) {
    if (size_ == chunks_.size() * kInChunk) {
      chunks_.emplace_back().reserve(kInChunk);
    }
    chunks_[size_++ / kInChunk].push_back(item);
  }

  // It keeps one empty chunk, or a size that hovers at a chunk's end would allocate at each step.
  void pop_back() {
    chunks_[--size_ / kInChunk].pop_back();
    if (size_ + 2 * kInChunk == chunks_.size() * kInChunk) {
      chunks_.pop_back();
    }
  }

  // Frees the last chunk with its items. False if there was none.
  bool pop_chunk() {
    if (chunks_.empty()) {
      return false;
    }
    size_ -= chunks_.back().size();
    chunks_.pop_back();
    return true;
  }

 private:
  static constexpr size_t kInChunk = kChunkBytes / sizeof(T);

  std::vector<std::vector<T>> chunks_;
  size_t size_ = 0;
};

}  // namespace poolkv::owner
