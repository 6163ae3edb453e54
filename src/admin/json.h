// What `poolkv status --json`, the status page and `poolkv events` give to other programs.
#pragma once

#include "admin/event_stream.h"
#include "admin/status.h"

namespace poolkv::admin {

std::string to_json(const FleetStatus& status);
std::string to_json(const std::vector<protocol::NamespaceStatus>& namespaces);
std::string to_json(const EventOrGap& item);

}  // namespace poolkv::admin
