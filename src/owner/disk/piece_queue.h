#pragma once

#include <absl/container/btree_map.h>

#include <condition_variable>
#include <list>
#include <mutex>

#include "owner/disk/disk_process.h"
#include "owner/disk/value_io.h"

namespace poolkv::owner {

// What one thread moves with one call.
struct PieceBatch {
  struct Part {
    std::shared_ptr<ValueIo> value;
    size_t piece = 0;
    MutableByteSpan pages;  // In the thread's buffer.
  };

  std::vector<Part> parts;
  FileRange range;
};

// The pieces that wait for a thread. The oldest is taken with its neighbours on the disk, wherever
// those stand in line, since a restore asks for them over several links. So small values share a
// system call, while many threads share a large one. For any thread.
class PieceQueue {
 public:
  // Wakes nobody, so that its neighbours can join it.
  void add(const std::shared_ptr<ValueIo>& value);
  // Wakes one thread if there is work, and that one wakes the next.
  void wake();
  // Waits for work. Empty once the queue is closed.
  std::optional<PieceBatch> take(MutableByteSpan buffer);
  void close();

 private:
  struct Waiting {
    PieceBatch::Part part;
    FileRange range;
  };
  using Line = std::list<Waiting>;
  using ByOffset = absl::btree_multimap<uint64_t, Line::iterator>;

  ByOffset::iterator first_of_batch(size_t most_bytes);
  PieceBatch take_neighbours(MutableByteSpan buffer);

  std::mutex mutex_;
  std::condition_variable has_work_;
  Line line_;
  ByOffset by_offset_;
  bool is_closed_ = false;
  std::atomic<bool> has_news_ = false;
};

}  // namespace poolkv::owner
