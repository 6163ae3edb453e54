// An owner starts its program again when its fleet is replaced, and tells it which fleet to join.
// It also does so once --fresh has dropped a kept pool.
#pragma once

#include <poolkv/result.h>

#include <filesystem>

#include "protocol/control.h"

namespace poolkv::owner {

// These two return only if they fail.
Error start_afresh(const std::filesystem::path& program, char** argv,
                   const protocol::CheckInReply& successor, bool is_still_fresh);
Error start_again_fresh(const std::filesystem::path& program, char** argv);

// Call it once. A run that one of those has started is fresh only if it was told so there, since
// the flag in its arguments may have been obeyed long ago.
bool is_fresh_start(bool has_flag);
// Blank unless `start_afresh` has started this run.
protocol::CheckInReply inherited_fleet();

}  // namespace poolkv::owner
