#pragma once

#include <absl/container/flat_hash_map.h>

#include <condition_variable>
#include <mutex>

#include "owner/disk/file_drive.h"
#include "owner/disk/operation.h"

namespace poolkv::owner {

// The readers, the writers, and the keeper, which opens the files, syncs them, and outlasts the
// others. A hung disk can hold any of them for ever, so the keeper shares in owning this.
class DriveThreads : public std::enable_shared_from_this<DriveThreads> {
 public:
  enum class Kind : uint8_t { kRead, kWrite };

  DriveThreads(DiskOptions options, DriveHost& host) : options_(std::move(options)), host_(&host) {}

  void start(protocol::FleetId fleet);
  void submit(Kind kind, DiskOpId id, const DiskEntry& entry, MutableByteSpan in_pool);
  void abandon(DiskOpId id);
  void stop();

 private:
  // Readers and writers each have one, so that a read never waits behind a write. Checks do not
  // give way to loads: the core asks for few, and would take one that starved for a hung disk.
  struct Lane {
    PieceQueue pieces;
    std::condition_variable has_work;
  };

  void keep(protocol::FleetId fleet);
  void announce(const DiskFiles& files);
  void serve(const DiskFiles& files);
  void sync_until_stopped(const DiskFiles& files);

  std::optional<Batch> next_batch(Lane& lane);
  void read_batches(const DiskFiles& files, MutableByteSpan buffer);
  void write_batches(const DiskFiles& files, MutableByteSpan buffer);
  void complete(const std::vector<DiskCompletion>& completions);

  // Logs the error, if there is one.
  bool succeeded(const Result<>& result);
  // Also for the log, which is gone once the process has begun to exit.
  void unless_stopped(const std::function<void()>& call);

  const DiskOptions options_;

  std::shared_mutex host_mutex_;
  DriveHost* host_;  // Null once stopped.

  std::mutex mutex_;
  Lane reads_;
  Lane writes_;
  absl::flat_hash_map<DiskOpId, std::shared_ptr<Operation>> operations_;
  uint64_t sequence_ = 0;
  Time next_complaint_;
  bool is_running_ = false;
  bool is_stopping_ = false;
  std::condition_variable stage_changed_;

  std::atomic<bool> needs_sync_ = false;
};

}  // namespace poolkv::owner
