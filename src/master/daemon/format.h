#pragma once

#include "master/daemon/options.h"

namespace poolkv::master {

// Writes a new fleet's first state to an empty disk. Nothing else ever does: a master that finds
// its disk empty asks the others.
Result<> format_disk(const Options& options);

}  // namespace poolkv::master
