// Anything that an owner or the tool could send, to a master of a working fleet.
#include "busy_fleet.h"

namespace poolkv::fuzz {

void run(Input& input) {
  BusyFleet fleet(input);
  fleet.frontend().on_link_up(LinkId{BusyFleet::kHosts + 1}, protocol::Party::kOperator, "operator",
                              kNewestFormat);
  fleet.frontend().on_link_up(LinkId{BusyFleet::kHosts + 2}, protocol::Party::kOwner, "newcomer",
                              kNewestFormat);
  while (!input.done()) {
    // On a link of its own, or in the midst of a real owner's messages.
    const auto link = static_cast<LinkId>(1 + input.byte() % (BusyFleet::kHosts + 2));
    (void)fleet.frontend().on_batch(link, input.message<protocol::ToMaster>(), fleet.now());
    fleet.go_on();
  }
  fleet.put_and_get();
}

}  // namespace poolkv::fuzz
