// Writes and syncs go on succeeding after a file is deleted, or something is mounted over it. So a
// master looks at its files' names too, and does not count a disk that its next start would lack.
//
// It goes on voting: its memory has everything, so masters that have all lost their folders can
// still be restarted one at a time.
#pragma once

#include <atomic>
#include <optional>
#include <thread>

#include "consensus/storage/disk_events.h"
#include "consensus/storage/folder.h"

namespace poolkv::consensus {

class FolderWatch {
 public:
  // Any thread may ask. A file is listed after it is made, and no more by the time it is removed.
  using ListFiles = std::function<std::vector<Path>()>;

  // The `anchor` is never replaced, so another file in its place means another folder.
  FolderWatch(Path anchor, ListFiles list_files, DiskEvents events);

  bool is_whole() const { return is_whole_; }

 private:
  // Which file a name leads to, if any.
  using FileIdentity = std::optional<std::pair<dev_t, ino_t>>;

  static FileIdentity identity_of(const Path& path);
  std::optional<Path> find_missing() const;
  void run(const std::stop_token& stop);

  const Path anchor_;
  const FileIdentity anchors_identity_;
  const ListFiles list_files_;
  const DiskEvents events_;
  std::atomic<bool> is_whole_ = true;
  std::jthread thread_;
};

}  // namespace poolkv::consensus
