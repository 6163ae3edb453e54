// Anything that an owner or the tool could send, to a master of a working fleet.
#include "input.h"
#include "unit/cores/rig.h"

namespace poolkv::fuzz {

void run(Input& input) {
  Rig rig;
  rig.frontend().on_link_up(LinkId{Rig::kOwners + 1}, protocol::Party::kOperator, "operator");
  rig.frontend().on_link_up(LinkId{Rig::kOwners + 2}, protocol::Party::kOwner, "newcomer");
  while (!input.done()) {
    // On a link of its own, or in the midst of a real owner's messages.
    const auto link = static_cast<LinkId>(1 + input.byte() % (Rig::kOwners + 2));
    (void)rig.frontend().on_batch(link, input.message<protocol::ToMaster>(), rig.now());
    rig.pass(input.byte() * 1ms);
  }
  rig.put_and_get();
}

}  // namespace poolkv::fuzz
