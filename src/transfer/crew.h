// The threads for one kind of transfer.
#pragma once

#include <algorithm>
#include <deque>

#include "transfer/carrier.h"

namespace poolkv::transfer {

// Thread-safe.
class Crew {
 public:
  Crew(const char* name, unsigned width, unsigned size, Manners manners) : width_(width) {
    while (carriers_.size() < size) {
      carriers_.emplace_back(name, manners);
    }
  }

  // How many links the work should be spread over.
  unsigned width() const { return width_; }

  Carrier& first() { return carriers_.front(); }
  Carrier& next_in_turn() { return carriers_[++turns_ % carriers_.size()]; }
  Carrier& least_busy() {
    return *std::ranges::min_element(carriers_, {},
                                     [](const Carrier& each) { return each.busy_links.load(); });
  }

  void stop() { std::ranges::for_each(carriers_, &Carrier::stop); }

 private:
  const unsigned width_;
  std::deque<Carrier> carriers_;
  std::atomic<unsigned> turns_ = 0;
};

}  // namespace poolkv::transfer
