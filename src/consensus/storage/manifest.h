// Checksums show that a record is wrong, but not that it mattered: the same bytes could be a write
// that a power loss cut short. So a small file says what the disk has promised to keep. It is
// written only after that is durable, so a disk that has less has been damaged.
#pragma once

#include "consensus/storage/disk.h"
#include "consensus/storage/record_file.h"

namespace poolkv::consensus {

inline constexpr const char* kManifestFile = "manifest";

struct Manifest {
  Position log_start = 0;
  Position log_end = 0;
  uint64_t snapshots = 0;  // Files. Each is replaced, but none is ever removed.
};

std::optional<Manifest> read_manifest(const Folder& folder);
// In place, and within one sector, so it is never torn. It is not synced.
Result<> write_manifest(const Fd& file, const Manifest& manifest);

}  // namespace poolkv::consensus
