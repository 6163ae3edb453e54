#include "master/core/lanes/notices.h"

#include "base/reuse.h"

namespace poolkv::master {

void Notices::move_to(Notices& earlier) {
  if (earlier.empty()) {
    std::swap(*this, earlier);
    return;
  }
  earlier.heads_.insert(earlier.heads_.end(), heads_.begin(), heads_.end());
  earlier.bytes_.insert(earlier.bytes_.end(), bytes_.begin(), bytes_.end());
  earlier.sessions_.insert(earlier.sessions_.end(), sessions_.begin(), sessions_.end());
  earlier.urgency_ = std::max(earlier.urgency_, urgency_);
  clear();
}

void Notices::clear() {
  clear_for_reuse(heads_);
  clear_for_reuse(bytes_);
  sessions_.clear();
  urgency_ = Urgency::kLazy;
}

}  // namespace poolkv::master
