#pragma once

#include <atomic>

#include "consensus/storage/disk_events.h"
#include "consensus/storage/label.h"
#include "consensus/storage/manifest.h"
#include "consensus/storage/segment_stock.h"

namespace poolkv::consensus {

struct SegmentsRead {
  Position whole_until = 0;  // How far the records go on from the manifest's start without a gap.
  Position end = 0;          // Of the last record, even beyond a gap.
  std::vector<std::pair<FolderEntry, uint64_t>> used_bytes;  // Of each segment that could be read.
};

// Passes on each segment's records, up to the first that is torn or damaged.
SegmentsRead read_segments(const Folder& folder, const Manifest& manifest,
                           const std::function<void(Position, ByteSpan)>& add);

// Writes on a thread of its own. All that is appended during one sync shares the next. It also
// keeps the manifest, for which `count_snapshots` says how many of those are durable.
class FileLog {
 public:
  FileLog(Folder folder, LabelFile& label, DiskEvents events, Fd manifest,
          std::function<uint64_t()> count_snapshots);

  // It also gives back the room that earlier runs have left unused in their segments.
  Position read(const std::function<void(Position, ByteSpan)>& add);
  void append(Bytes bytes);
  Position durable() const { return durable_; }
  void trim(Position position);
  std::vector<Path> files() { return stock_.files(); }

 private:
  void run(const std::stop_token& stop);
  // False if it was stopped first.
  bool write_durably(const std::vector<Bytes>& appends, const std::stop_token& stop);
  bool needs_new_segment(size_t bytes);
  Result<> write(ByteSpan records);
  Result<> update_manifest(Position start, bool durably);

  const Folder folder_;
  LabelFile& label_;
  const DiskEvents events_;
  const Fd manifest_;
  const std::function<uint64_t()> count_snapshots_;
  SegmentStock stock_;
  std::atomic<Position> durable_ = 0;
  Position written_ = 0;  // And synced.
  Fd segment_;            // Each run begins a new one, and so never writes behind a torn record.
  bool is_segment_prewritten_ = false;
  uint64_t offset_ = 0;
  Bytes records_;

  std::mutex mutex_;
  std::condition_variable_any changed_;
  std::vector<Bytes> queue_;
  Position start_ = 0;  // Nothing before it is needed.
  bool is_trimmed_ = false;

  std::jthread thread_;
};

}  // namespace poolkv::consensus
