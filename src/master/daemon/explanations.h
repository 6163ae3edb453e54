#pragma once

#include <spdlog/common.h>

#include "consensus/node.h"
#include "master/core/master.h"

namespace poolkv::master {

struct Explanation {
  spdlog::level::level_enum level = spdlog::level::info;
  std::string text;
};

// Why a master has not caught up, and what to do about it.
Explanation explain_wait(const Master& master, const consensus::NodeStatus& node, Time now);

}  // namespace poolkv::master
