#pragma once

#include <memory>

#include "owner/disk/disk_files.h"

namespace poolkv::owner {

class DriveThreads;

struct DiskCompletion {
  DiskOpId id{};
  DiskResult result = DiskResult::kDone;
};

// What a drive needs of its process. The events come on the drive's threads, and may call it.
class DriveHost {
 public:
  virtual ~DriveHost() = default;

  virtual MutableByteSpan pool_bytes(Extent extent) = 0;
  virtual void on_disk_opened(std::optional<std::vector<DiskEntry>> entries) = 0;
  virtual void on_disk_done(std::span<const DiskCompletion> completions) = 0;
};

// A drive in a folder. Only its own threads wait for the disk, and the disk is never given the
// pool's memory, so one that hangs holds up nothing else.
class FileDrive final : public Drive {
 public:
  FileDrive(DiskOptions options, DriveHost& host);
  ~FileDrive() override { stop(); }

  void open(protocol::FleetId fleet) override;
  void write(DiskOpId id, const DiskEntry& entry, Extent from) override;
  void read(DiskOpId id, const DiskEntry& entry, std::optional<Extent> into) override;
  void abandon(DiskOpId id) override;

  // Drops what is queued and syncs the rest, but waits only a few seconds for that. Afterwards no
  // event comes, and the pool is not touched. Not for a thread that an event would wait for.
  void stop();

 private:
  DriveHost& host_;
  std::shared_ptr<DriveThreads> threads_;
};

}  // namespace poolkv::owner
