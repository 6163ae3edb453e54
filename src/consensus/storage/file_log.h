#pragma once

#include <atomic>

#include "consensus/storage/disk_events.h"
#include "consensus/storage/segment_stock.h"

namespace poolkv::consensus {

// Writes on a thread of its own. All that is appended during one sync shares the next.
class FileLog {
 public:
  FileLog(const Path& folder, DiskEvents events);

  Position read(const std::function<void(Position, ByteSpan)>& add);
  void append(Bytes bytes);
  Position durable() const { return durable_; }
  void trim(Position position) { stock_.trim(position); }

 private:
  void run(const std::stop_token& stop);
  Result<> write(ByteSpan records);

  const DiskEvents events_;
  SegmentStock stock_;
  std::atomic<Position> durable_ = 0;
  Fd segment_;  // Each run begins a new one, and so never writes behind a torn record.
  uint64_t offset_ = 0;

  std::mutex mutex_;
  std::condition_variable_any changed_;
  std::vector<Bytes> queue_;

  std::jthread thread_;
};

}  // namespace poolkv::consensus
