// When its fleet is replaced, an owner starts its program again, and tells it which fleet to join.
#pragma once

#include <poolkv/result.h>

#include <filesystem>

#include "protocol/control.h"

namespace poolkv::owner {

// Returns only if it fails.
Error start_afresh(const std::filesystem::path& program, char** argv,
                   const protocol::CheckInReply& successor,
                   std::optional<protocol::FleetId> joined);

// The fleet that the run which `start_afresh` has ended had joined. Only its disk may be emptied:
// any other may be sound, and have met the wrong masters.
std::optional<protocol::FleetId> outlived_fleet();
// Blank unless `start_afresh` has started this run.
protocol::CheckInReply inherited_fleet();

}  // namespace poolkv::owner
