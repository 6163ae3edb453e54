#pragma once

#include "consensus/storage/file_log.h"
#include "consensus/storage/folder_watch.h"
#include "consensus/storage/snapshot_files.h"

namespace poolkv::consensus {

// A master's data folder. Destroying it waits for what is being written.
class FileDisk final : public Disk {
 public:
  // Makes the folder if need be, and gives an empty one a new id. Fails if another process has it,
  // or if it belongs to another master, or has a format that this program does not read.
  //
  // A disk that has lost anything that it had synced, or one of the caller's `id_files`, may have
  // forgotten a promise. Its data is moved to set-aside/, and it is an empty one.
  static Result<std::unique_ptr<FileDisk>> open(const Path& path, const std::string& master_name,
                                                const DiskEvents& events,
                                                const std::vector<std::string>& id_files = {});

  const Folder& folder() const { return folder_; }
  MasterId id() const { return label_.id(); }
  // Only while it has no group.
  Result<> make_founder(const std::string& master_name);

  std::vector<GroupId> groups_with_snapshots() override { return list_snapshots(folder_); }
  bool read_snapshot(GroupId group, const std::function<bool(ByteSpan)>& add) override {
    return read_snapshot_file(folder_, group, add);
  }
  Position read_log(const std::function<void(Position, ByteSpan)>& add) override {
    return log_.read(add);
  }
  void append(Bytes bytes) override { log_.append(std::move(bytes)); }
  Position durable() const override { return log_.durable(); }
  bool is_whole() const override { return watch_.is_whole(); }
  void trim(Position position) override { log_.trim(position); }
  void save(GroupId group, std::unique_ptr<Snapshot> snapshot) override {
    snapshots_.save(group, std::move(snapshot));
  }
  std::optional<SaveResult> take_save_result() override { return snapshots_.take_result(); }

 private:
  FileDisk(Fd lock, Folder folder, Label label, Fd manifest, const DiskEvents& events,
           const std::vector<std::string>& id_files);

  std::vector<Path> files(const std::vector<std::string>& id_files);

  const Fd lock_;
  const Folder folder_;
  LabelFile label_;
  SnapshotFiles snapshots_;
  FileLog log_;
  FolderWatch watch_;
};

}  // namespace poolkv::consensus
