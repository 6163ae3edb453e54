// A process that loses its master's name leaves a note in its data folder. Otherwise its host could
// take the name back at some later boot, while the successor happens to be restarting.
#pragma once

#include <filesystem>

#include "consensus/node.h"

namespace poolkv::master {

// Says why, leaves the note if the folder holds any group, and exits.
[[noreturn]] void end_without_name(consensus::NameLoss loss, const std::filesystem::path& data_dir);

// Says why and exits, if the note is there.
void end_if_fenced(const std::filesystem::path& data_dir);

}  // namespace poolkv::master
