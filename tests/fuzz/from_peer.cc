// Anything that another owner could send: notes, questions, and asks for bytes.
#include "base/format_mark.h"
#include "busy_fleet.h"
#include "protocol/gate.h"

namespace poolkv::fuzz {

void run(Input& input) {
  BusyFleet fleet(input);
  while (!input.done()) {
    const size_t host = fleet.any_host();
    switch (input.byte() % 5) {
      case 0:
        fleet.ask(host, input.make<transfer::Route>());
        break;
      case 1:
        fleet.start_put(input.make<Digest>());
        break;
      case 2: {
        const auto ask = input.make<protocol::AskMirror>();
        fleet.owner(host).mirror().answer(ask.sender, encode_marked(ask, kNewestFormat),
                                          fleet.now());
        break;
      }
      default: {
        const Bytes note = input.message<protocol::PeerNote>();
        const auto decoded = decode<protocol::PeerNote>(note, kNewestFormat);
        const Incarnation sender = decoded ? sender_of(*decoded) : Incarnation{};
        fleet.owner(host).on_note(sender, note, fleet.now());
      }
    }
    fleet.go_on();
  }
  fleet.put_and_get();
}

}  // namespace poolkv::fuzz
