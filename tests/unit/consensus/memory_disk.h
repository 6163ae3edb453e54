#pragma once

#include <deque>
#include <map>

#include "base/master_id.h"
#include "base/random.h"
#include "consensus/storage/disk.h"

namespace poolkv::consensus {

// A disk that makes headway only when it is told to, so a stalled one is one that is not told. A
// copy is an old disk, and a new one is empty. Call `crash` before giving it to another Node.
class MemoryDisk final : public Disk {
 public:
  // An empty disk gets its id when a master first starts on it.
  MasterId id(std::string_view name, Random& random) {
    return id_ = id_ != MasterId{} ? id_ : new_disk_id(name, random.next());
  }
  void make_founder(std::string_view name) { id_ = founder_id(name); }

  bool has_work() const { return !unsynced_.empty() || !saving_.empty(); }
  // Makes all appends durable and finishes all saves. Poll the Node afterwards.
  void sync();

  // Loses power: only some first part of what was not synced stays.
  void crash(Random& random);
  // Loses a snapshot or the end of the log, unnoticed. Only between a crash and the next start.
  void corrupt(Random& random);
  void lose_snapshot(GroupId group) { snapshots_.erase(group); }
  // While it is full, appends wait and saves fail.
  void set_full(bool full) { full_ = full; }

  uint64_t log_bytes() const { return durable_ - start_; }

  std::vector<GroupId> groups_with_snapshots() override;
  bool read_snapshot(GroupId group, const std::function<bool(ByteSpan)>& add) override;
  Position read_log(const std::function<void(Position, ByteSpan)>& add) override;
  void append(Bytes bytes) override { unsynced_.push_back(std::move(bytes)); }
  Position durable() const override { return durable_; }
  void trim(Position position) override;
  void save(GroupId group, std::unique_ptr<Snapshot> snapshot) override;
  std::optional<SaveResult> take_save_result() override;

 private:
  struct SnapshotFile {
    std::vector<Bytes> chunks;
    bool damaged = false;
  };
  struct Save {
    GroupId group{};
    std::shared_ptr<Snapshot> snapshot;
  };

  void sync_one_append();
  void finish_one_save();

  MasterId id_{};
  std::deque<Bytes> log_;
  Position start_ = 0;
  Position durable_ = 0;
  std::map<GroupId, SnapshotFile> snapshots_;
  std::deque<Bytes> unsynced_;
  std::deque<Save> saving_;
  std::deque<SaveResult> results_;
  bool full_ = false;
};

}  // namespace poolkv::consensus
