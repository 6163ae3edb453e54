#include "transfer/tcp/path_watch.h"

#include "transfer/tcp/link.h"

namespace poolkv::transfer {

void PathWatch::add(std::shared_ptr<Link> link) {
  const std::lock_guard lock(mutex_);
  links_.push_back(std::move(link));
  is_empty_ = false;
}

void PathWatch::tick(Time now) {
  std::unique_lock lock(mutex_);
  const auto links = std::exchange(links_, {});
  is_empty_ = true;
  lock.unlock();
  for (const auto& link : links) {
    link->check_path(now);  // It comes back by itself, if it has to.
  }
}

}  // namespace poolkv::transfer
