#pragma once

#include <optional>
#include <vector>

#include "base/bytes.h"
#include "base/ids.h"

namespace poolkv::consensus {

class Network {
 public:
  virtual ~Network() = default;

  // The frame arrives whole at the other master's Node::on_frame, or not at all. It may be late or
  // come twice. One that is overtaken counts as lost. Must not call back into the Node. If several
  // processes have that master's id, each is sent it.
  virtual void send(MasterId to, ByteSpan frame) = 0;

  // The other masters that there is a link to now.
  virtual std::vector<MasterId> connected() const = 0;

  // The disk that answers now at the address which the fleet has for this master's name, if any.
  virtual std::optional<MasterId> disk_at_address_of(MasterId master) const = 0;
};

}  // namespace poolkv::consensus
