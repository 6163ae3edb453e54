#include "transfer/seal/chunk_buffer.h"

namespace poolkv::transfer {

MutableByteSpan ChunkBuffer::bytes() {
  if (!memory_ && spares().empty()) {
    memory_ = std::make_unique_for_overwrite<Memory>();
  } else if (!memory_) {
    memory_ = std::move(spares().back());
    spares().pop_back();
  }
  return memory_->bytes;
}

void ChunkBuffer::release() {
  constexpr size_t kMostSpares = 4;  // A thread seldom has more links amid a chunk.
  if (memory_ && spares().size() < kMostSpares) {
    spares().push_back(std::move(memory_));
  }
  memory_.reset();
}

std::vector<std::unique_ptr<ChunkBuffer::Memory>>& ChunkBuffer::spares() {
  thread_local std::vector<std::unique_ptr<Memory>> of_this_thread;
  return of_this_thread;
}

}  // namespace poolkv::transfer
