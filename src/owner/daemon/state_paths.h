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

// What files beside the socket tell just one start.
struct StartNotes {
  bool is_fresh = false;  // SOCKET.fresh stands for --fresh where no flag can be given only once.
  Incarnation hung_predecessor{};
};

StartNotes read_start_notes(const Options& options);  // Before this run makes its socket.
void remove_start_notes(const Options& options);      // Once it has.
void note_hang(const Options& options, Incarnation incarnation);

}  // namespace poolkv::owner
