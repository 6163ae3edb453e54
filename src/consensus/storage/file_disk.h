#pragma once

#include "consensus/storage/file_log.h"
#include "consensus/storage/snapshot_files.h"

namespace poolkv::consensus {

// A master's data folder. Destroying it waits for what is being written.
class FileDisk final : public Disk {
 public:
  // Makes the folder if need be. Fails if another process has it, or if it belongs to another
  // master or another version of the format. If its label or one of the caller's `id_files` is
  // unreadable, nothing tells whose the data is: it is moved to set-aside/, and the disk is empty.
  static Result<std::unique_ptr<FileDisk>> open(const Path& folder, const std::string& master_name,
                                                const DiskEvents& events,
                                                const std::vector<std::string>& id_files = {});

  std::vector<GroupId> groups_with_snapshots() override { return snapshots_.groups(); }
  bool read_snapshot(GroupId group, const std::function<bool(ByteSpan)>& add) override {
    return snapshots_.read(group, add);
  }
  Position read_log(const std::function<void(Position, ByteSpan)>& add) override {
    return log_.read(add);
  }
  void append(Bytes bytes) override { log_.append(std::move(bytes)); }
  Position durable() const override { return log_.durable(); }
  void trim(Position position) override { log_.trim(position); }
  void save(GroupId group, std::unique_ptr<Snapshot> snapshot) override {
    snapshots_.save(group, std::move(snapshot));
  }
  std::optional<SaveResult> take_save_result() override { return snapshots_.take_result(); }

 private:
  FileDisk(Fd lock, const Path& folder, const DiskEvents& events)
      : lock_(std::move(lock)), log_(folder, events), snapshots_(folder, events) {}

  Fd lock_;
  FileLog log_;
  SnapshotFiles snapshots_;
};

}  // namespace poolkv::consensus
