#pragma once

#include "master/daemon/cluster_id.h"

namespace poolkv::master {

// The first frame in each direction between two masters.
struct Introduction {
  ClusterId cluster;
  MasterId disk{};
  uint64_t process = 0;
  HintSince<Format::k11, uint32_t> cores;
};

}  // namespace poolkv::master
