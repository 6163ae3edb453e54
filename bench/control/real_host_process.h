#pragma once

#include "bench/common/process.h"
#include "bench/control/real_host.h"

namespace poolkv::bench::control {

// Runs a RealHost in a process of its own, so that it shares no cores and no page tables with the
// synthetic owners. It forks, so make it before any thread.
class RealHostProcess {
 public:
  enum class Order : uint8_t { kNone, kStock, kMeasureCalm, kMeasureFault, kTellTotals };

  RealHostProcess(const RealHost::Options& options, const local::Cluster& cluster,
                  std::span<const unsigned> cores);

  // Waits for it. One thread at a time.
  Result<Report> carry_out(Order order);

 private:
  struct Mailbox {
    std::atomic<Order> order;  // Until its answer is there.
    std::array<char, 16 * kKiB> answer;
  };

  Result<> serve(const RealHost::Options& options, const local::Cluster& cluster);

  SharedArray<Mailbox> mailbox_{1};
  Child child_;
};

}  // namespace poolkv::bench::control
