#include "master/core/admission/admission_queue.h"

#include <algorithm>
#include <utility>

namespace poolkv::master {

namespace {

constexpr Duration kLongestBurst = 300ms;
constexpr Duration kLongestRound = 25ms;

}  // namespace

std::span<const Request> AdmissionQueue::take_turn(Time now) {
  fit_turn(now - std::exchange(last_turn_, now));
  if (served_ >= size()) {
    requests_.erase(requests_.begin(),
                    requests_.begin() + static_cast<std::ptrdiff_t>(std::exchange(served_, 0)));
  }
  const auto turn = std::span(requests_).subspan(served_, std::min(size(), turn_));
  served_ += turn.size();
  if (size() == 0) {
    last_cleared_ = now;
  }
  is_standing_ = now - last_cleared_ > kLongestBurst;
  return turn;
}

// A master cannot refuse its work as a follower. Where that makes its rounds long, it takes on less
// of its own, or the renewals in its sockets would wait until the leases ran out.
void AdmissionQueue::fit_turn(Duration round) {
  const size_t step = longest_turn_ / 8;
  const bool is_slow = is_standing_ && round > kLongestRound;
  turn_ = std::clamp(is_slow ? turn_ - step : turn_ + step, step, longest_turn_);
}

}  // namespace poolkv::master
