#pragma once

#include <map>
#include <optional>

#include "client/copy/copy_threads.h"

namespace poolkv::client {

// Takes the checksums of views. Threads that want the same bytes' at once share one pass over them,
// as commits share a sync: each takes only a pass that began after it had come. Thread-safe.
class SharedChecksums {
 public:
  explicit SharedChecksums(CopyThreads& threads) : threads_(threads) {}

  // The caller holds a view of each. A checksum is empty if there was no time for it.
  std::vector<std::optional<Checksum>> take(std::span<const ByteSpan> values, Deadline& deadline);

 private:
  class Visit;

  struct Passes {
    size_t visits = 0;
    size_t under_way = 0;
    uint64_t last_began = 0;  // Of the latest that has ended, on the scale of `events_`.
    Checksum checksum;
  };

  using Table = std::map<std::pair<const std::byte*, size_t>, Passes>;

  CopyThreads& threads_;
  std::mutex mutex_;
  std::condition_variable pass_ended_;
  Table table_;  // Only of the bytes that some thread is here for.
  uint64_t events_ = 0;
};

}  // namespace poolkv::client
