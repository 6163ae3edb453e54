#pragma once

#include "base/bytes.h"
#include "base/ids.h"

namespace poolkv::consensus {

class Network {
 public:
  virtual ~Network() = default;

  // The frame arrives whole at the other master's Node::on_frame, or not at all. It may be late or
  // come twice. One that is overtaken counts as lost. Must not call back into the Node. If several
  // processes go by that master's name, each is sent it.
  virtual void send(MasterId to, ByteSpan frame) = 0;

  // How many of them are connected now. It decides which keeps the name, and nothing unsafe.
  virtual size_t processes(MasterId master) const = 0;
};

}  // namespace poolkv::consensus
