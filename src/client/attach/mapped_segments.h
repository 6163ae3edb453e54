#pragma once

#include <condition_variable>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "client/attach/handshake.h"

namespace poolkv::client {

using SharedSegment = std::shared_ptr<const SegmentMappings>;

// The segments in which a connection's views and slots can lie, of all its owners' incarnations.
// A watcher compares them with those that it knows, so nothing queues up for one that is slow.
class MappedSegments {
 public:
  struct Difference {
    SharedSegment segment;  // Null if there will never be another difference.
    bool is_added = false;
  };

  void add(SharedSegment segment);
  void remove(const SharedSegment& segment);
  void close();  // No more will be added.

  // Removals come first, since they free memory.
  std::optional<Difference> await_difference(const std::vector<SharedSegment>& known,
                                             Duration longest);

 private:
  std::optional<Difference> difference_from(const std::vector<SharedSegment>& known) const;

  std::mutex mutex_;
  std::condition_variable changed_;
  std::vector<SharedSegment> segments_;
  bool is_closed_ = false;
};

}  // namespace poolkv::client
