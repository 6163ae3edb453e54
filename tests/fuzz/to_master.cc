// Anything that an owner or the tool could send, to a master of a working fleet.
#include "busy_fleet.h"

namespace poolkv::fuzz {

constexpr LinkId kOperator{BusyFleet::kFirstFreeLink + 1};
constexpr LinkId kNewcomer{BusyFleet::kFirstFreeLink + 2};

void run(Input& input) {
  BusyFleet fleet(input);
  fleet.frontend().on_link_up(kOperator, protocol::Party::kOperator, "operator", kNewestFormat);
  fleet.frontend().on_link_up(kNewcomer, protocol::Party::kOwner, "newcomer", kNewestFormat);
  while (!input.done()) {
    // On a link of its own, or in the midst of a real owner's messages.
    const std::array links{fleet.link_of(0), fleet.link_of(1), fleet.link_of(2), kOperator,
                           kNewcomer};
    const LinkId link = links[input.byte() % links.size()];
    (void)fleet.frontend().on_batch(link, input.message<protocol::ToMaster>(), fleet.now());
    fleet.go_on();
  }
  fleet.put_and_get();
}

}  // namespace poolkv::fuzz
