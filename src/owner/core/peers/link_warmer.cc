#include "owner/core/peers/link_warmer.h"

#include <algorithm>

namespace poolkv::owner {

std::optional<LinkWarmer::Link> LinkWarmer::next(std::span<const Incarnation> live,
                                                 Incarnation self, Time now) {
  using enum transfer::Urgency;
  // One that holds no copies is not among them.
  const size_t others = live.size() - (std::ranges::binary_search(live, self) ? 1 : 0);
  if (others == 0 || !ticker_.due(now)) {
    return std::nullopt;
  }
  if (++distance_ > others) {
    distance_ = 1;
    lane_ = lane_ == kSmallRead ? kLargeRead : kSmallRead;
  }
  const size_t successor = std::ranges::upper_bound(live, self) - live.begin();
  return Link{live[(successor + distance_ - 1) % live.size()], lane_};
}

}  // namespace poolkv::owner
