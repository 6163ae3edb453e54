#pragma once

#include <atomic>

#include "owner/core/copies/slide.h"
#include "pool/memory.h"

namespace poolkv::owner {

// The memory of the table of copies, and of what else an owner must leave word of at any moment.
class TableFile {
 public:
  // It only ever grows at its end. Zero is safe in each field.
  struct LastWords {
    std::atomic<uint64_t> receipt;    // See keeper::Deposit.
    std::atomic<bool> memory_failed;  // The kernel has poisoned a page.
    std::atomic<bool> index_is_void;  // No former index gives hits any more.
    SlideProgress slide;
    std::atomic<uint64_t> joined_through;  // A hash of the --masters of the last run that joined.
    std::atomic<uint64_t> unused;          // Only release 0.4 fills it.
    std::atomic<Incarnation> joined_as;    // Release 0.3 leaves it as it is.
  };

  static constexpr uint64_t kLastWordsBytes = 4 * kKiB;  // The table follows them.

  static Result<TableFile> create(uint64_t pool_bytes);
  // Makes it large enough for such a pool.
  static Result<TableFile> open(Fd file, uint64_t pool_bytes);

  const Fd& file() const { return memory_.file; }
  LastWords& last_words() const { return *memory_.mapping.at<LastWords>(0); }
  MutableByteSpan table() const { return memory_.mapping.bytes().subspan(kLastWordsBytes); }

 private:
  explicit TableFile(pool::SharedMemory memory) : memory_(std::move(memory)) {}

  pool::SharedMemory memory_;
};

}  // namespace poolkv::owner
