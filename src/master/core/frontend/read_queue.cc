#include "master/core/frontend/read_queue.h"

namespace poolkv::master {

bool ReadQueue::has_room_for(LinkId link) const {
  if (reads_behind_ < kMostReads) {
    return true;
  }
  const auto count = counts_.find(link);
  return count == counts_.end() || count->second < share_;
}

void ReadQueue::push(QueuedRead read) {
  const LinkId link = read.link->link();
  if (++counts_[link] <= share_) {
    line_.push_back(std::move(read));
  } else {
    behind_[link].push_back(std::move(read));
    ++reads_behind_;
  }
}

QueuedRead ReadQueue::pop() {
  QueuedRead read = std::move(line_.front());
  line_.pop_front();
  const auto count = counts_.find(read.link->link());
  if (--count->second >= share_) {
    const auto behind = behind_.find(count->first);
    line_.push_back(std::move(behind->second.front()));
    behind->second.pop_front();
    --reads_behind_;
    if (behind->second.empty()) {
      behind_.erase(behind);
    }
  } else if (count->second == 0) {
    counts_.erase(count);
  }
  return read;
}

}  // namespace poolkv::master
