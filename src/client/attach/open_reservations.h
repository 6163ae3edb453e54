#pragma once

#include <mutex>
#include <unordered_map>

#include "base/ids.h"

namespace poolkv::client {

// The owner knows a reservation only by its slot, which it gives out again as soon as that has
// ended. The serial tells it from the slot's later ones.
struct ReservationId {
  SlotId slot{};
  uint32_t serial = 0;
};

// The reservations that the owner has yet to hear the end of. Whoever would tell it asks here
// first, so that one which is ended twice never ends another thread's. Thread-safe.
class OpenReservations {
 public:
  ReservationId open(SlotId slot) {
    const std::lock_guard lock(mutex_);
    return {slot, serials_[slot] = ++last_serial_};
  }

  // False if it has ended already.
  bool close(ReservationId id) {
    const std::lock_guard lock(mutex_);
    const auto open = serials_.find(id.slot);
    if (open == serials_.end() || open->second != id.serial) {
      return false;
    }
    serials_.erase(open);
    return true;
  }

 private:
  std::mutex mutex_;
  std::unordered_map<SlotId, uint32_t> serials_;
  uint32_t last_serial_ = 0;
};

}  // namespace poolkv::client
