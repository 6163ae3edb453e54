// When its fleet is replaced, an owner starts its program again, and tells it which fleet to join.
#pragma once

#include <poolkv/result.h>

#include <filesystem>

#include "protocol/control.h"

namespace poolkv::owner {

// Returns only if it fails.
Error start_afresh(const std::filesystem::path& program, char** argv,
                   const protocol::CheckInReply& successor);

bool was_started_afresh();
// Blank unless `start_afresh` has started this run.
protocol::CheckInReply inherited_fleet();

}  // namespace poolkv::owner
