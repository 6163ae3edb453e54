// The yardsticks: a bare round trip to a master's machine, and an fdatasync on it.
#pragma once

#include <poolkv/result.h>

#include <atomic>
#include <string>
#include <thread>
#include <vector>

#include "base/system.h"
#include "bench/common/histogram.h"

namespace poolkv::bench::control {

class EchoServer {
 public:
  // Its scratch file goes in `folder`, which should be on the masters' disk.
  static Result<std::unique_ptr<EchoServer>> start(const std::string& address,
                                                   const std::string& folder);

  EchoServer(Fd socket, Fd file);

  std::string address() const;

 private:
  void time_syncs(const std::stop_token& stop);
  void serve(const std::stop_token& stop) const;

  Fd socket_;
  Fd file_;
  std::atomic<Duration> last_sync_{};
  std::jthread syncer_;
  std::jthread server_;
};

struct Yardsticks {
  Histogram round_trip;
  Histogram fdatasync;
  uint64_t unanswered = 0;  // Within half a second: lost, or caught in a stall.
};

// Takes a sample every few milliseconds until `end`, from any of the machines, as lookups go to
// any.
Result<> measure_yardsticks(const std::vector<std::string>& echoes, Time end, Yardsticks& into);

}  // namespace poolkv::bench::control
