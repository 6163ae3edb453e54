#include "bench/control/real_host_process.h"

#include "base/check.h"
#include "bench/common/cpu.h"

namespace poolkv::bench::control {
namespace {

constexpr Duration kLookAtMailbox = 2ms;

}  // namespace

RealHostProcess::RealHostProcess(const RealHost::Options& options, const local::Cluster& cluster,
                                 std::span<const unsigned> cores)
    : child_(Child::fork([&] {
        confine_this_thread(cores);
        return serve(options, cluster);
      })) {}

Result<Report> RealHostProcess::carry_out(Order order) {
  Mailbox& mailbox = mailbox_[0];
  for (mailbox.order = order; mailbox.order != Order::kNone;) {
    if (!child_.is_running()) {
      return Error{ErrorCode::kSystem, "the real host's workers have failed"};
    }
    std::this_thread::sleep_for(kLookAtMailbox);
  }
  return Report::from_json(mailbox.answer.data());
}

Result<> RealHostProcess::serve(const RealHost::Options& options, const local::Cluster& cluster) {
  RealHost host(options);
  for (Mailbox& mailbox = mailbox_[0];; std::this_thread::sleep_for(kLookAtMailbox)) {
    Report report;
    switch (mailbox.order) {
      case Order::kNone:
        continue;
      case Order::kStock:
        if (Result<> stocked = host.stock(cluster); !stocked) {
          return stocked;
        }
        break;
      case Order::kMeasureCalm:
        report = host.measure_calm();
        break;
      case Order::kMeasureFault:
        report = host.measure_fault();
        break;
      case Order::kTellTotals:
        report.set("keys_saved", host.keys_saved());
        report.set("wrong_answers", host.wrong_answers());
        break;
    }
    const std::string json = report.json();
    POOLKV_CHECK(json.size() < mailbox.answer.size());
    mailbox.answer = {};
    std::ranges::copy(json, mailbox.answer.begin());
    mailbox.order = Order::kNone;
  }
}

}  // namespace poolkv::bench::control
