// Notes between owners, about a put's other copies. Any of them may be lost, late or out of order.
// The bytes themselves are always pulled by the owner that wants them.
#pragma once

#include <variant>

#include "protocol/fleet.h"
#include "protocol/value.h"

namespace poolkv::protocol {

// From the writer: pull this value from me, and keep it until its put is decided.
struct Store {
  Value value;
  ChainPosition position;
  Incarnation target{};
  std::string writer_address;
};

struct Stored {
  WriteId value;
  bool ok = false;
  OwnerLoad sender;
};

// From the writer: no commit names your copy, and none ever will.
struct Discard {
  WriteId value;
  Incarnation target{};
};

using PeerNote = std::variant<Store, Stored, Discard>;

}  // namespace poolkv::protocol
