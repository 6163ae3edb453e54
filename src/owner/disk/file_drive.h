#pragma once

#include <absl/container/flat_hash_map.h>

#include <thread>

#include "base/ticker.h"
#include "owner/disk/disk_index.h"
#include "owner/disk/piece_queue.h"

namespace poolkv::owner {

struct DriveOptions {
  std::filesystem::path folder;
  std::string owner;
  uint64_t bytes = 0;
  DriveId id{};
  bool is_fresh = false;  // Whatever this owner has left there is to be erased.
};

// What a drive needs of its owner. The events come on the drive's threads, and may call it.
class DriveHost {
 public:
  virtual ~DriveHost() = default;

  virtual MutableByteSpan pool_bytes(Extent extent) = 0;
  // Before it waits for its lock. The name of another drive that has the same folder, if any has.
  virtual std::optional<std::string> claim_folder(FolderId folder, const std::string& name) = 0;
  virtual void on_disk_opened(DriveId drive, std::optional<DiskContents> contents) = 0;
  // In its place, if to run with these options would lose values. The files are as they were.
  virtual void on_disk_refused(const Error& error) = 0;
  virtual void on_disk_done(DriveId drive, std::span<const DiskCompletion> completions) = 0;
};

// A drive in a folder. Its threads hash and copy, and wait for the disk's process. That is never
// given the pool's memory, so a call that hangs holds up nothing but its own thread.
class FileDrive final : public Drive {
 public:
  // Starts the disk's process, and does not touch the disk.
  static Result<std::unique_ptr<FileDrive>> create(DriveOptions options);
  ~FileDrive() override { stop(); }

  // No event comes before this, though `open` may have been called.
  void start(DriveHost& host);
  // Begins what has been asked for. Call it after each turn of the core, outside its lock.
  void flush();
  // As a crash would, and without waiting for the disk. Afterwards no event comes, and the pool is
  // not touched. Not for a thread that an event would wait for.
  void stop();

  std::string name() const override { return options_.folder.string(); }
  uint32_t pages() const override { return options_.bytes / kDiskPageBytes; }
  bool is_fresh() const override { return options_.is_fresh; }
  void open() override;
  void write(DiskOpId id, const DiskRow& row, Extent from) override;
  void read(DiskOpId id, const DiskRow& row, std::optional<Extent> into) override;
  void sync(DiskOpId id, const DiskLabel& label) override;
  void clear(DiskRowId row) override;
  void erase() override;
  void abandon(DiskOpId id) override;

 private:
  // What the index's thread has yet to do.
  struct IndexWork {
    bool opens = false;
    bool erases = false;
    bool writes_clears = false;
    std::optional<std::pair<DiskOpId, DiskLabel>> sync;

    bool is_due() const { return opens || erases || writes_clears || sync; }
  };

  FileDrive(DriveOptions options, std::unique_ptr<DiskProcess> process);

  void submit(PieceQueue& queue, DiskOpId id, const DiskRow& row, MutableByteSpan in_pool);

  void keep_index(DiskChannel& disk);
  std::optional<IndexWork> next_index_work();
  void announce(Result<DiskContents> contents);
  Result<> claim_folder(DiskChannel& disk);
  Result<> lock_files(DiskChannel& disk);
  Result<> reserve_room(DiskChannel& disk);
  Result<DiskContents> open_files(DiskChannel& disk);
  void drop_torn_rows(std::vector<DiskRow>& rows);
  Result<> erase_files(DiskChannel& disk);
  Result<> erase_if_due(DiskChannel& disk);
  Result<> sync_files(DiskChannel& disk, const DiskLabel& label);

  void read_values(DiskChannel& disk);
  void write_values(DiskChannel& disk);
  Result<> make_room_for_rows(DiskChannel& disk, const PieceBatch& batch);
  std::vector<DiskCompletion> enter_rows(DiskChannel& disk, const std::vector<ValueIo*>& written);
  void complete(const std::vector<DiskCompletion>& completions);

  // Logs the error, if there is one.
  bool succeeded(const Result<>& result);

  const DriveOptions options_;
  const std::unique_ptr<DiskProcess> process_;
  DriveHost* host_ = nullptr;
  DiskIndex index_;
  PieceQueue reads_;  // Apart from the writes, so that no read waits behind one.
  PieceQueue writes_;
  bool is_erasure_due_ = false;
  bool has_sized_values_ = false;
  bool is_listed_twice_ = false;

  std::mutex mutex_;
  absl::flat_hash_map<DiskOpId, std::shared_ptr<ValueIo>> under_way_;
  std::optional<std::vector<DiskCompletion>> own_reads_;  // While the opening awaits some.
  IndexWork index_work_;
  std::condition_variable has_index_work_;
  std::atomic<bool> has_index_news_ = false;
  std::atomic<bool> is_stopping_ = false;
  Ticker complaints_{10s};

  std::vector<std::jthread> threads_;
};

}  // namespace poolkv::owner
