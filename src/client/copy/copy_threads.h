#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>
#include <vector>

#include "client/deadline.h"

namespace poolkv::client {

struct Chunk {
  ByteSpan from;
  std::byte* to = nullptr;  // Null if only the checksum is wanted.
  bool is_copied = false;
  uint32_t checksum = 0;  // Of `from`, once it is copied.
};

// Short enough that threads end together, and that revoking a loan waits for less than one step.
inline constexpr size_t kMostChunkBytes = 256 * kKiB;
static_assert(kMostChunkBytes <= kCopyStepBytes);

void add_chunks(ByteSpan from, std::byte* to, std::vector<Chunk>& chunks);
// Of all their bytes in a row, once they are copied.
uint32_t checksum_of(std::span<const Chunk> chunks);

// Threads that help with large copies, since one core copies no faster than blocks arrive. They
// are started when first needed. A caller never waits for one to wake, only for a chunk that it
// has begun. Thread-safe.
class CopyThreads {
 public:
  ~CopyThreads();

  // Begins the chunks in order, until the time runs out or this thread's loan is revoked. Once it
  // returns, no thread touches them.
  void copy(std::span<Chunk> chunks, Deadline& deadline);

 private:
  struct Job {
    Chunk* take_chunk();  // Null if none is left.

    std::span<Chunk> chunks;
    std::atomic<Time> until;
    BufferLoan* loan = nullptr;
    size_t vacancies = 0;
    std::atomic<size_t> next = 0;
    std::atomic<size_t> helpers = 0;
  };

  void invite(Job& job);
  void dismiss(Job& job);
  void serve();
  static void help(Job& job);

  std::mutex mutex_;
  std::condition_variable invited_;
  std::condition_variable helper_left_;
  std::vector<Job*> jobs_;  // Those with vacancies.
  std::vector<std::thread> threads_;
  bool closing_ = false;
};

}  // namespace poolkv::client
