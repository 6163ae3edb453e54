#include "master/core/admission/owner_delays.h"

#include <algorithm>
#include <vector>

#include "protocol/timing.h"

namespace poolkv::master {

Duration OwnerDelays::median(size_t owners, Time now) {
  absl::erase_if(reports_, [&](const auto& report) {
    return now - report.second.heard > 2 * protocol::kServingLease;
  });
  const size_t half = owners / 2;
  if (reports_.size() <= half) {
    return 0s;
  }
  std::vector<Duration> delays;
  for (const auto& [link, report] : reports_) {
    delays.push_back(report.delay);
  }
  const auto middle = delays.begin() + static_cast<std::ptrdiff_t>(half);
  std::ranges::nth_element(delays, middle, std::greater());
  return *middle;
}

}  // namespace poolkv::master
