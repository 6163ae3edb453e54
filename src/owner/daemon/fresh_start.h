// An owner starts its program again when its fleet is replaced, and tells it which fleet to join.
// It also does so once --fresh has dropped a kept pool.
#pragma once

#include <poolkv/result.h>

#include <filesystem>

#include "protocol/control.h"

namespace poolkv::owner {

// Returns only if it fails.
Error start_afresh(const std::filesystem::path& program, char** argv,
                   const protocol::CheckInReply& successor,
                   std::optional<protocol::FleetId> joined);

Error start_again_fresh(const std::filesystem::path& program, char** argv);  // Likewise.

// Whether that has started this run. Only the first call says so, or the order would outlast it.
bool take_inherited_order_to_be_fresh();
// The fleet that the run which `start_afresh` has ended had joined. Only its disk may be emptied:
// any other may be sound, and have met the wrong masters.
std::optional<protocol::FleetId> outlived_fleet();
// Blank unless `start_afresh` has started this run.
protocol::CheckInReply inherited_fleet();

}  // namespace poolkv::owner
