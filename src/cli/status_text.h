#pragma once

#include "admin/status.h"

namespace poolkv::cli {

// The verdict first, then the totals, then a line for each node.
std::string status_text(const admin::FleetStatus& status);

}  // namespace poolkv::cli
