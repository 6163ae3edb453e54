// A keeper's socket can be deleted, and it makes another only a moment later. So it also holds a
// lock on the socket's folder, which nobody can delete and which ends with it.
#pragma once

#include <string>

#include "base/system.h"

namespace poolkv::keeper {

// It lasts until the file is closed. Without it, a keeper is still found while its socket is there.
Fd show_presence(const std::string& socket);
bool is_present(const std::string& socket);

}  // namespace poolkv::keeper
