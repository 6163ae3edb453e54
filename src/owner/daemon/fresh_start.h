// When its fleet is replaced, an owner starts its program again, and tells it which fleet to join.
#pragma once

#include <poolkv/result.h>

#include <filesystem>

#include "protocol/control.h"

namespace poolkv::owner {

// Returns only if it fails.
Error start_afresh(const std::filesystem::path& program, char** argv,
                   const protocol::CheckInReply& successor, bool had_joined);

// Whether `start_afresh` has ended a run that had joined its fleet. One that had not may only have
// been given the wrong masters or the wrong disk, which must not empty that.
bool has_outlived_its_fleet();
// Blank unless `start_afresh` has started this run.
protocol::CheckInReply inherited_fleet();

}  // namespace poolkv::owner
