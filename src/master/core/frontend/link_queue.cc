#include "master/core/frontend/link_queue.h"

namespace poolkv::master {

void LinkQueue::send(const protocol::FromMaster& message, Urgency urgency) {
  batches_.add(message, format_);
  heed(urgency);
}

void LinkQueue::send_encoded(ByteSpan message, Urgency urgency) {
  batches_.add_encoded(message);
  heed(urgency);
}

void LinkQueue::end_lazy_turn(bool is_crowded) {
  is_crowded_ = is_crowded;
  if (std::exchange(has_waited_, !batches_.empty())) {
    heed(Urgency::kNow);
  }
}

void LinkQueue::heed(Urgency urgency) {
  if (cannot_wait(urgency, is_crowded_) && !std::exchange(is_urgent_, true)) {
    due_.push_back(link_);
  }
}

}  // namespace poolkv::master
