#pragma once

#include <condition_variable>
#include <deque>
#include <thread>

#include "consensus/storage/disk.h"
#include "consensus/storage/disk_events.h"
#include "consensus/storage/record_file.h"

namespace poolkv::consensus {

// A file for each group, written one at a time on a thread of its own.
class SnapshotFiles {
 public:
  SnapshotFiles(Path folder, DiskEvents events);

  std::vector<GroupId> groups() const;
  bool read(GroupId group, const std::function<bool(ByteSpan)>& add) const;
  void save(GroupId group, std::unique_ptr<Snapshot> snapshot);
  std::optional<SaveResult> take_result();

 private:
  struct Job {
    GroupId group{};
    std::unique_ptr<Snapshot> snapshot;
  };

  Path path_of(GroupId group) const;
  void run(const std::stop_token& stop);
  Result<uint64_t> write(Job job, const Path& draft) const;

  const Path folder_;
  const DiskEvents events_;

  std::mutex mutex_;
  std::condition_variable_any changed_;
  std::deque<Job> jobs_;
  std::deque<SaveResult> results_;

  std::jthread thread_;
};

}  // namespace poolkv::consensus
