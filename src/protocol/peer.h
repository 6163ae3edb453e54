// Notes between owners, about a put's other copies. Any of them may be lost, late or out of order.
// The bytes themselves are always pulled by the owner that wants them. No note has an address:
// those come from the masters alone.
#pragma once

#include <variant>

#include "protocol/fleet.h"
#include "protocol/value.h"

namespace poolkv::protocol {

// From the writer: pull this value from me, and keep it until its put is decided.
struct Store {
  Value value;
  ChainPosition position;
};

struct Stored {
  WriteId value;
  bool ok = false;
  OwnerLoad sender;
};

// From the writer: no commit names your copy, and none ever will.
struct Discard {
  WriteId value;
};

// Shows that each of two owners can reach the other's data port, even while no value moves.
struct Probe {
  Incarnation sender{};
  bool is_answer = false;
};

using PeerNote = std::variant<Store, Stored, Discard, Probe>;

}  // namespace poolkv::protocol
