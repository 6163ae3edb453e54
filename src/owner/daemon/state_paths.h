// What an owner's runs leave to each other goes by its socket, which no other on the host shares.
#pragma once

#include <filesystem>

#include "owner/daemon/options.h"

namespace poolkv::owner {

// Where the witness files may be, but for their endings, and the best first. A folder that was
// given is noted beside the socket, so that a run by hand finds that of the unit.
std::vector<std::filesystem::path> choose_witness_stems(const Options& options);

// By their names alone, since either may hang.
bool shares_volume_with_disk(const Options& options, const std::filesystem::path& path);

// SOCKET.fresh stands for --fresh where no flag can be given to just one start.
bool is_told_to_be_fresh(const Options& options);       // Before this run makes its socket.
void remove_order_to_be_fresh(const Options& options);  // Once it has.
void renew_order_to_be_fresh(const Options& options);  // Once it has deleted that, if there is one.

}  // namespace poolkv::owner
