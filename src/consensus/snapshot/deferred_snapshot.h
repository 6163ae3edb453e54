#pragma once

#include <future>

#include "consensus/groups.h"

namespace poolkv::consensus {

// Of a state that another thread has yet to reach. That thread must keep the promise.
class DeferredSnapshot final : public Snapshot {
 public:
  using Promise = std::promise<std::unique_ptr<Snapshot>>;

  explicit DeferredSnapshot(Promise& promise) : future_(promise.get_future()) {}

  bool is_ready() const override { return future_.wait_for(0s) == std::future_status::ready; }
  bool next(Bytes& chunk) override { return future_.get()->next(chunk); }

 private:
  std::shared_future<std::unique_ptr<Snapshot>> future_;
};

}  // namespace poolkv::consensus
