#pragma once

#include "base/bytes.h"
#include "base/ids.h"

namespace poolkv::consensus {

class Network {
 public:
  virtual ~Network() = default;

  // The frame arrives whole at the other master's Node::on_frame, or not at all. It may be late or
  // come twice. One that is overtaken counts as lost. Must not call back into the Node.
  virtual void send(MasterId to, ByteSpan frame) = 0;
};

}  // namespace poolkv::consensus
