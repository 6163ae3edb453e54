#pragma once

#include "master/daemon/cluster_id.h"

namespace poolkv::master {

// The first frame in each direction between two masters.
struct Introduction {
  ClusterId cluster;
  MasterId disk{};
  uint64_t process = 0;
};

}  // namespace poolkv::master
