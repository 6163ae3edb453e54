// What the owner's core asks of its disk. The daemon gives it files, and the simulator its own.
#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>

#include "protocol/fleet.h"
#include "protocol/value.h"

namespace poolkv::owner {

inline constexpr uint64_t kDiskPageBytes = 4 * kKiB;
inline constexpr uint64_t kLargestDisk = kDiskPageBytes * UINT32_MAX;
// A value need not be contiguous on disk, so nothing there ever has to move.
inline constexpr size_t kMostRunsPerValue = 8;

struct PageRun {
  uint32_t first = 0;
  uint32_t count = 0;
};
using PageRuns = absl::InlinedVector<PageRun, 2>;

// One row of the disk's index. Rows are numbered from zero, and free ones are used first.
struct DiskEntry {
  SlotId row{};
  protocol::Value value;
  PageRuns runs;  // They have just the pages that the value's size needs.
};

enum class DiskOpId : uint64_t {};

enum class DiskResult : uint8_t {
  kDone,
  kMismatch,  // The bytes, from the disk or from the pool, did not match the value's checksum.
  kFailed,    // The system gave an error, or the operation was abandoned before it began.
};

// No call waits for the disk or calls the core back. The core never has two operations under way on
// one page or row, unless both are reads.
class Drive {
 public:
  virtual ~Drive() = default;

  // Once, before any other call. Ends in `Owner::on_disk_opened`, with the index's rows, the most
  // lately written first, or with nothing if the disk cannot be used. The rows are only hints: they
  // may be stale, overlap each other, or name pages that were never written.
  virtual void open(protocol::FleetId fleet) = 0;

  // Each of these ends in exactly one `Owner::on_disk_done`, unless the disk hangs.
  // Writes the value's bytes, and then its row.
  virtual void write(DiskOpId id, const DiskEntry& entry, Extent from) = 0;
  // Checks the value's bytes. Unless `into` is empty, it also puts them there.
  virtual void read(DiskOpId id, const DiskEntry& entry, std::optional<Extent> into) = 0;

  // From now on the operation does not touch the pool. It may still touch the disk until it ends.
  virtual void abandon(DiskOpId id) = 0;
};

}  // namespace poolkv::owner
