#pragma once

#include "admin/status.h"

namespace poolkv::cli {

// The verdict first, then the totals, then a line for each node and namespace.
std::string status_text(const admin::FleetStatus& status);
std::string namespaces_text(const std::vector<protocol::NamespaceStatus>& namespaces);

}  // namespace poolkv::cli
