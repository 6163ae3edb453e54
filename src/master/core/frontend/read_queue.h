#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "base/clock.h"
#include "master/core/frontend/request.h"

namespace poolkv::master {

struct QueuedRead : Request {
  protocol::FleetId fleet{};
  Time arrived;
};

// The reads that one link thread has yet to serve, first come, first served. But a link has only a
// share of places in that line, and its further reads join it as those leave. So one that asks far
// more than the rest waits for itself, and they do not wait for it.
class ReadQueue {
 public:
  // In the line, and again behind it: over a second of a thread's work, and 30 MB.
  static constexpr size_t kMostReads = 256 * 1024;

  explicit ReadQueue(size_t share) : share_(share) {}

  bool empty() const { return line_.empty(); }
  // The caller must then refuse reads from the front, until it is not.
  bool is_too_long() const { return line_.size() > kMostReads; }
  bool has_room_for(LinkId link) const;
  const QueuedRead& front() const { return line_.front(); }

  void push(QueuedRead read);
  QueuedRead pop();

 private:
  const size_t share_;
  std::deque<QueuedRead> line_;
  absl::flat_hash_map<LinkId, size_t> counts_;  // In the line and behind it. None is zero.
  absl::flat_hash_map<LinkId, std::deque<QueuedRead>> behind_;
  size_t reads_behind_ = 0;
};

}  // namespace poolkv::master
