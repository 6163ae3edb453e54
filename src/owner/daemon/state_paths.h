// What an owner's runs leave to each other goes by its socket, which no other on the host shares.
#pragma once

#include <filesystem>

#include "owner/daemon/options.h"

namespace poolkv::owner {

// Where the witness files may be, but for their endings, and the best first. A folder that was
// given is noted beside the socket, so that a run by hand finds that of the unit.
std::vector<std::filesystem::path> choose_witness_stems(const Options& options);

// Removes SOCKET.fresh, which stands for --fresh where no flag can be given to just one start.
bool take_order_to_be_fresh(const Options& options);

}  // namespace poolkv::owner
