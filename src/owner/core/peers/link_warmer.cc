#include "owner/core/peers/link_warmer.h"

#include <algorithm>

namespace poolkv::owner {

std::optional<LinkWarmer::Link> LinkWarmer::next(std::span<const Incarnation> live,
                                                 Incarnation self, Time now) {
  using enum transfer::Urgency;
  if (live.size() < 2 || !ticker_.due(now)) {
    return std::nullopt;
  }
  if (++distance_ >= live.size()) {
    distance_ = 1;
    lane_ = lane_ == kSmallRead ? kLargeRead : kSmallRead;
  }
  const size_t own = std::ranges::lower_bound(live, self) - live.begin();
  return Link{live[(own + distance_) % live.size()], lane_};
}

}  // namespace poolkv::owner
