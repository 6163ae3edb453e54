#include "master/core/line.h"

namespace poolkv::master {

namespace {

constexpr Duration kLongestBurst = 300ms;

}  // namespace

std::span<const Request> Line::take_turn(Time now) {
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

}  // namespace poolkv::master
