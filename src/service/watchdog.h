#pragma once

#include <functional>
#include <thread>

#include "base/clock.h"

namespace poolkv::service {

// Ends the process once its main thread hangs, so that its supervisor starts it again. It counts
// only time in which it has run itself, so a pause or a want of cores is no hang. Nor can a flood
// set it off, since a busy thread still turns. See journal/bugs/K23-lasting-faults.md.
class Watchdog {
 public:
  // `last_turn` must wait for no lock of the main thread's. With a timeout of zero it does nothing.
  Watchdog(Duration timeout, std::function<Time()> last_turn);

 private:
  std::jthread thread_;
};

}  // namespace poolkv::service
