#pragma once

#include "net/links/links.h"

namespace poolkv::owner {

// Keeps the order of the batches for the masters, although they are queued under the core's lock
// and written after it, by any thread. Batches that pile up during a write leave as one frame.
class Outbox {
 public:
  explicit Outbox(net::Links& links) : links_(links) {}

  void add(LinkId link, ByteSpan batch);

  // Returns at once if another thread is at it: that one takes our batches too.
  void flush();

 private:
  using Frames = std::vector<std::pair<LinkId, Bytes>>;

  net::Links& links_;
  std::mutex mutex_;
  Frames waiting_;
  bool flushing_ = false;
};

}  // namespace poolkv::owner
