#pragma once

#include <condition_variable>
#include <deque>
#include <set>
#include <thread>

#include "consensus/storage/disk.h"
#include "consensus/storage/disk_events.h"
#include "consensus/storage/label.h"
#include "consensus/storage/record_file.h"

namespace poolkv::consensus {

std::vector<GroupId> list_snapshots(const Folder& folder);
FolderEntry snapshot_file(const Folder& folder, GroupId group);
// False if the file is damaged, or `add` returned false.
bool read_snapshot_file(const Folder& folder, GroupId group,
                        const std::function<bool(ByteSpan)>& add);

// A file for each group, written one at a time on a thread of its own.
class SnapshotFiles {
 public:
  SnapshotFiles(Folder folder, LabelFile& label, DiskEvents events);

  // Those that are durable. Any thread may ask.
  uint64_t count();
  std::vector<Path> files();
  void save(GroupId group, std::unique_ptr<Snapshot> snapshot);
  std::optional<SaveResult> take_result();

 private:
  struct Job {
    GroupId group{};
    std::unique_ptr<Snapshot> snapshot;
  };

  void run(const std::stop_token& stop);
  Result<uint64_t> write(Job job, const FolderEntry& draft) const;

  const Folder folder_;
  LabelFile& label_;
  const DiskEvents events_;

  std::mutex mutex_;
  std::condition_variable_any changed_;
  std::set<GroupId> saved_;
  std::deque<Job> jobs_;
  std::deque<SaveResult> results_;

  std::jthread thread_;
};

}  // namespace poolkv::consensus
