#pragma once

#include <optional>
#include <span>

#include "base/ticker.h"
#include "transfer/transport.h"

namespace poolkv::owner {

// With 600 owners, all links are open after three minutes. Until then the handshakes take up to 3%
// of a core: see journal/warm-links.md.
inline constexpr Duration kWarmingInterval = 150ms;

// Says which link to open, or keep open, before a read needs it.
//
// It goes round the live owners for ever, one in each interval, whether or not that one needs a
// handshake. Each owner begins with its own successor. So no owner is dialled by all at once,
// neither when the fleet starts nor when it alone is new.
class LinkWarmer {
 public:
  struct Link {
    Incarnation peer{};
    transfer::Urgency lane{};
  };

  // `live` is in order of incarnation. Empty until the next is due.
  std::optional<Link> next(std::span<const Incarnation> live, Incarnation self, Time now);

 private:
  Ticker ticker_{kWarmingInterval};
  size_t distance_ = 0;  // From this owner to the last one visited.
  transfer::Urgency lane_ = transfer::Urgency::kSmallRead;
};

}  // namespace poolkv::owner
