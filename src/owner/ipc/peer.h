#pragma once

#include <sys/types.h>

#include <optional>

#include "base/system.h"

namespace poolkv::owner {

// The process at the other end of a Unix socket, as the kernel knows it.
struct LocalPeer {
  pid_t pid = 0;  // Zero if it is in a namespace that this process cannot see into.
  Fd pidfd;       // Readable once the last of its threads has ended.
};

// Admits root, this process's own user and the members of `group`.
Result<LocalPeer> admit_peer(const Fd& socket, std::optional<gid_t> group);

bool has_died(const LocalPeer& peer);

}  // namespace poolkv::owner
