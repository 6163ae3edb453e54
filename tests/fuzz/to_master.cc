// Anything that an owner or the tool could send, to a master of a working fleet.
#include "input.h"
#include "unit/cores/rig.h"

namespace poolkv::fuzz {

void run(Input& input) {
  Rig rig;
  rig.master().admit_operator(LinkId{Rig::kOwners + 1});
  while (!input.done()) {
    // On a link of its own, or in the midst of a real owner's messages.
    const auto link = static_cast<LinkId>(1 + input.byte() % (Rig::kOwners + 1));
    (void)rig.master().on_batch(link, input.message<protocol::ToMaster>(), rig.now());
    rig.pass(input.byte() * 1ms);
  }
  rig.put_and_get();
}

}  // namespace poolkv::fuzz
