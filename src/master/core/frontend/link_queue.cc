#include "master/core/frontend/link_queue.h"

namespace poolkv::master {

void UrgentLinks::add(LinkId link) {
  const std::lock_guard lock(mutex_);
  links_.push_back(link);
  signal_.raise();
}

void UrgentLinks::take(std::vector<LinkId>& links) {
  if (signal_.take()) {
    const std::lock_guard lock(mutex_);
    links.swap(links_);
  }
}

void LinkQueue::send(const protocol::FromMaster& message, Urgency urgency) {
  const std::lock_guard lock(mutex_);
  if (is_open_) {
    batches_.add(message, format_);
    heed(urgency);
  }
}

void LinkQueue::send_encoded(ByteSpan message, Urgency urgency) {
  const std::lock_guard lock(mutex_);
  if (is_open_) {
    batches_.add_encoded(message);
    heed(urgency);
  }
}

void LinkQueue::attend() {
  const std::lock_guard lock(mutex_);
  is_attended_ = true;
}

void LinkQueue::end_lazy_turn(bool is_crowded) {
  const std::lock_guard lock(mutex_);
  is_crowded_ = is_crowded;
  if (std::exchange(has_waited_, !batches_.empty())) {
    make_urgent();
  }
}

void LinkQueue::take(protocol::Batches& batches) {
  const std::lock_guard lock(mutex_);
  is_attended_ = false;
  if (std::exchange(is_urgent_, false)) {
    has_waited_ = false;
    std::swap(batches, batches_);
  }
}

void LinkQueue::close() {
  const std::lock_guard lock(mutex_);
  is_open_ = false;
  batches_ = {};
}

void LinkQueue::heed(Urgency urgency) {
  if (urgency == Urgency::kNow || (urgency == Urgency::kSoon && !is_crowded_)) {
    make_urgent();
  }
}

void LinkQueue::make_urgent() {
  is_urgent_ = true;
  if (!std::exchange(is_attended_, true)) {
    home_.add(link_);
  }
}

}  // namespace poolkv::master
