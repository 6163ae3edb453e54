#pragma once

#include <vector>

#include "base/system.h"

namespace poolkv::local {

// Picks ports that another cluster on this machine will not, though they are not listened on yet.
//
// They come from blocks that are wholly free. While this object lives it holds each block's first
// port, and after that any running node keeps its block, stopped nodes' ports included.
class PortPicker {
 public:
  uint16_t pick();

 private:
  void take_block();

  std::vector<Fd> guards_;
  unsigned next_ = 0;
  unsigned end_ = 0;
};

}  // namespace poolkv::local
