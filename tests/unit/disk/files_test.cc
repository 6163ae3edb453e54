#include <fcntl.h>
#include <sys/file.h>

#include <fstream>

#include "scratch_drive.h"

namespace poolkv::owner {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

using FilesOfADisk = ScratchDrive;

TEST_F(FilesOfADisk, ArePrivate) {
  open();
  EXPECT_EQ(fs::status(options_.folder).permissions(), fs::perms::owner_all);
  fs::permissions(path_of(DiskFile::kIndex), fs::perms::all);
  open();
  for (const DiskFile file : {DiskFile::kIndex, DiskFile::kValues}) {
    EXPECT_EQ(fs::status(path_of(file)).permissions(), fs::perms{0600});
  }
}

TEST_F(FilesOfADisk, KeepNoBytesAfterAFreshStart) {
  open_and_sync();
  write_page(0, 0);
  options_.is_fresh = true;
  const DiskContents found = open_and_sync();
  EXPECT_EQ(found.label.id, 0);
  EXPECT_TRUE(found.rows.empty());
  EXPECT_TRUE(is_blank(as_bytes(contents_of(DiskFile::kValues)).first(kDiskPageBytes)));
}

TEST_F(FilesOfADisk, AreLeftAloneByAnotherOwnerEvenAFreshOne) {
  open_and_sync();
  write_page(0, 3000);
  const DriveOptions rightful = options_;
  for (const bool is_fresh : {false, true}) {
    options_ = {rightful.folder, "owner-2", kMiB, {}, is_fresh};
    EXPECT_FALSE(open());
  }
  options_ = rightful;
  EXPECT_EQ(read(open_and_sync().rows.at(0)), DiskResult::kDone);
}

TEST_F(FilesOfADisk, AreNotChangedByBeingOpened) {
  open_and_sync();
  write_page(0, 3000);
  const uint64_t bytes = std::exchange(options_.bytes, kMiB);
  EXPECT_FALSE(open());
  EXPECT_THAT(refusal_, HasSubstr("--disk-size " + std::to_string(bytes)));
  options_.bytes = 3001 * kDiskPageBytes;
  EXPECT_TRUE(open());
  EXPECT_EQ(fs::file_size(path_of(DiskFile::kValues)), bytes);
  options_.bytes = bytes;
  EXPECT_EQ(read(open_and_sync().rows.at(0)), DiskResult::kDone);
}

TEST_F(FilesOfADisk, ShrinkOnceNoValueIsInTheWay) {
  open_and_sync();
  write_page(0, 3000);
  drive_->clear(DiskRowId{0});
  ASSERT_EQ(sync(), DiskResult::kDone);
  options_.bytes = kMiB;
  open_and_sync();
  EXPECT_EQ(fs::file_size(path_of(DiskFile::kValues)), kMiB);
}

TEST_F(FilesOfADisk, HaveOneUserAtATime) {
  open();
  EXPECT_FALSE(*DiskFiles().open(options_.folder));
}

TEST_F(FilesOfADisk, AreLockedByTheirFolderOnlyForSomebodyWhoHasTheIndexOpen) {
  ASSERT_TRUE(*DiskFiles().open(options_.folder));
  const Fd folder(::open(options_.folder.c_str(), O_RDONLY | O_CLOEXEC));
  ASSERT_EQ(flock(folder.get(), LOCK_EX), 0);
  EXPECT_TRUE(*DiskFiles().open(options_.folder));
  const std::ifstream as_release_0_2(path_of(DiskFile::kIndex));
  EXPECT_FALSE(*DiskFiles().open(options_.folder));
}

TEST_F(FilesOfADisk, AreNotSyncedUnlessTheNextRunWouldFindThem) {
  for (const DiskFile file : {DiskFile::kValues, DiskFile::kIndex}) {
    open_and_sync();
    fs::rename(path_of(file), root_ / "away");
    EXPECT_EQ(sync(), DiskResult::kMisplaced);
    fs::copy(root_ / "away", path_of(file));
    EXPECT_EQ(sync(), DiskResult::kMisplaced);
    fs::rename(root_ / "away", path_of(file));
    EXPECT_EQ(sync(), DiskResult::kDone);

    const uint64_t size = fs::file_size(path_of(file));
    fs::resize_file(path_of(file), 0);
    EXPECT_EQ(sync(), DiskResult::kDestroyed);
    fs::resize_file(path_of(file), size);
    EXPECT_EQ(sync(), DiskResult::kDestroyed);
  }
}

TEST_F(FilesOfADisk, AreDestroyedIfOneIsDeletedThoughTheOtherIsOnlyMoved) {
  open_and_sync();
  fs::rename(path_of(DiskFile::kIndex), root_ / "away");
  fs::remove(path_of(DiskFile::kValues));
  EXPECT_EQ(sync(), DiskResult::kDestroyed);
}

TEST_F(FilesOfADisk, AreNotTakenForNewIfTheyHaveRowsUnderBlankHeaders) {
  open_and_sync();
  write_page(0, 0);
  overwrite(DiskFile::kIndex, 0, std::string(kHeaderCopies * kHeaderBytes, '\0'));
  EXPECT_FALSE(open());
  overwrite(DiskFile::kIndex, kHeaderBytes, "damage");
  EXPECT_FALSE(open());
}

TEST_F(FilesOfADisk, AreNeverLinksToOtherFiles) {
  const fs::path other = root_ / "other";
  std::ofstream(other) << "precious";
  fs::create_directory(options_.folder);
  fs::create_symlink(other, path_of(DiskFile::kValues));
  EXPECT_THAT(DiskFiles().open(options_.folder).error().message, HasSubstr("is a link"));
  fs::remove(path_of(DiskFile::kValues));
  fs::create_hard_link(other, path_of(DiskFile::kValues));
  EXPECT_THAT(DiskFiles().open(options_.folder).error().message, HasSubstr("is a link"));
  EXPECT_EQ(fs::file_size(other), 8);
}

TEST_F(FilesOfADisk, DoNotFillAFilesystemThatIsTooSmall) {
  DiskFiles files;
  ASSERT_TRUE(files.open(options_.folder));
  EXPECT_THAT(files.reserve(DiskFile::kValues, 2 * fs::space(root_).capacity).error().message,
              HasSubstr("lower --disk-size"));
}

}  // namespace
}  // namespace poolkv::owner
