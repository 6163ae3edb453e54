#pragma once

#include <condition_variable>
#include <deque>
#include <thread>

#include "consensus/storage/disk.h"
#include "consensus/storage/record_file.h"

namespace poolkv::consensus {

inline constexpr uint64_t kSegmentBytes = 8 * kMiB;

std::vector<Position> list_segments(const Folder& folder);
FolderEntry segment_file(const Folder& folder, Position start);

// The log's files, each named for the position at which it starts. A thread of its own keeps a
// spare one ready whose blocks are all written, because overwriting needs no sync of the file
// system's journal. Trimmed segments become spares, so a log in its steady state allocates nothing.
class SegmentStock {
 public:
  explicit SegmentStock(Folder folder);

  Result<Fd> begin_segment(Position start);
  bool has_spare();
  std::vector<Path> files();  // Of the segments in use. Any thread may ask.
  void trim(Position position);

 private:
  void run(const std::stop_token& stop);
  std::optional<Position> take_trimmed();
  FolderEntry name_a_spare();
  static bool prewrite(const FolderEntry& spare);

  const Folder folder_;
  uint64_t spares_made_ = 0;

  std::mutex mutex_;
  std::condition_variable_any changed_;
  std::deque<Position> segments_;
  std::vector<FolderEntry> spares_;
  Position trimmed_ = 0;
  uint64_t changes_ = 1;

  std::jthread thread_;
};

}  // namespace poolkv::consensus
