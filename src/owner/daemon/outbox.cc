#include "owner/daemon/outbox.h"

#include <algorithm>

namespace poolkv::owner {

void Outbox::add(LinkId link, ByteSpan batch) {
  const std::lock_guard lock(mutex_);
  auto frame = std::ranges::find(waiting_, link, &Frames::value_type::first);
  if (frame == waiting_.end()) {
    frame = waiting_.insert(frame, {link, {}});
  }
  frame->second.insert(frame->second.end(), batch.begin(), batch.end());
}

void Outbox::flush() {
  std::unique_lock lock(mutex_);
  if (std::exchange(flushing_, true)) {
    return;
  }
  while (!waiting_.empty()) {
    const Frames frames = std::exchange(waiting_, {});
    lock.unlock();
    for (const auto& [link, bytes] : frames) {
      links_.send(link, bytes);
    }
    lock.lock();
  }
  flushing_ = false;
}

}  // namespace poolkv::owner
