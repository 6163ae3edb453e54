#pragma once

#include <condition_variable>
#include <map>
#include <mutex>
#include <thread>

#include "bench/replay/outcome.h"
#include "bench/replay/store.h"

namespace poolkv::bench {

// Keeps readings leased without blocking their worker, and checks at the end of each hold that its
// bytes have not changed. Thread-safe. Destroying it ends all holds.
class Holder {
 public:
  Holder();
  ~Holder();

  void hold(Reading reading, Time until, Outcome& outcome);

 private:
  struct Held {
    Reading reading;
    std::vector<uint64_t> stamps;
    Outcome* outcome;
  };

  void run();
  static void release(Held held);

  std::mutex mutex_;
  std::condition_variable changed_;
  std::multimap<Time, Held> held_;
  bool stopping_ = false;
  std::thread thread_;
};

}  // namespace poolkv::bench
