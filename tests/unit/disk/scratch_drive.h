#pragma once

#include <gmock/gmock.h>

#include "owner/disk/file_drive.h"

namespace poolkv::owner {

// A drive on real files, whose calls wait for their results.
class ScratchDrive : public testing::Test, protected DriveHost {
 protected:
  // Values are written from the first half of the pool, and read into the second.
  static constexpr uint32_t kHalf = 4 * kMiB;
  static constexpr uint64_t kLabelId = 7;

  ScratchDrive();
  ~ScratchDrive() override;

  // Each begins a new run, as after a kill.
  std::optional<DiskContents> open();
  DiskContents open_and_sync();
  std::vector<uint32_t> rows_found();

  DiskRow row_of(uint32_t id, Extent from, const PageRuns& runs);
  DiskResult write(DiskRow& row, Extent from);  // Gives the row its hash.
  void write_page(uint32_t row, uint32_t page);
  DiskResult read(const DiskRow& row, std::optional<Extent> into = std::nullopt);
  DiskResult sync(const DiskLabel& label = {.id = kLabelId});
  DiskCompletion await(DiskOpId id);

  std::filesystem::path path_of(DiskFile file) const { return options_.folder / name_of(file); }
  std::string contents_of(DiskFile file) const;
  void overwrite(DiskFile file, uint64_t offset, std::string_view bytes) const;

  MutableByteSpan pool_bytes(Extent extent) override;

  std::filesystem::path root_;
  DriveOptions options_;
  std::unique_ptr<FileDrive> drive_;
  std::string refusal_;

 private:
  std::optional<std::string> claim_folder(FolderId /*folder*/,
                                          const std::string& /*name*/) override {
    return std::nullopt;
  }
  void on_disk_opened(DriveId drive, std::optional<DiskContents> contents) override;
  void on_disk_refused(const Error& error) override;
  void on_disk_done(DriveId drive, std::span<const DiskCompletion> completions) override;

  Bytes pool_;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::optional<std::optional<DiskContents>> opened_;
  std::map<DiskOpId, DiskCompletion> ended_;
};

}  // namespace poolkv::owner
