// Anything that another owner could send: notes, and asks for bytes.
#include "input.h"
#include "protocol/gate.h"
#include "unit/cores/rig.h"

namespace poolkv::fuzz {

void run(Input& input) {
  Rig rig;
  while (!input.done()) {
    switch (input.byte() % 4) {
      case 0:
        rig.ask(0, input.make<transfer::Route>());
        break;
      case 1:
        rig.start_put(input.make<Digest>());
        break;
      default: {
        const Bytes note = input.message<protocol::PeerNote>();
        const auto decoded = decode<protocol::PeerNote>(note);
        const Incarnation sender = decoded ? sender_of(*decoded) : Incarnation{};
        rig.owner(input.byte() % Rig::kOwners).on_note(sender, note, rig.now());
      }
    }
    if (const uint8_t time = input.byte(); time > 0) {
      rig.pass(time * 1ms);
    }
  }
  rig.put_and_get();
}

}  // namespace poolkv::fuzz
