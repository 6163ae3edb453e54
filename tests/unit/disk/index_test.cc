#include <sys/resource.h>

#include <fstream>
#include <iterator>

#include "scratch_drive.h"

namespace poolkv::owner {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class IndexOnDisk : public ScratchDrive {
 protected:
  static constexpr protocol::FleetId kFleet{5};

  IndexOnDisk() {
    open_and_sync();
    write_page(0, 0);
  }

  static void fail_writes_beyond(rlim_t offset) {
    std::ifstream list("/proc/thread-self/children");
    const std::vector<pid_t> children(std::istream_iterator<pid_t>(list), {});
    ASSERT_FALSE(children.empty());
    const rlimit limit{offset, RLIM_INFINITY};
    ASSERT_EQ(prlimit(children.back(), RLIMIT_FSIZE, &limit, nullptr), 0);
  }

  void close_cleanly() {
    EXPECT_EQ(sync({.id = kLabelId, .fleet = kFleet, .is_closed_cleanly = true}),
              DiskResult::kDone);
  }
};

TEST_F(IndexOnDisk, GivesTheNewestRowsFirstAcrossRuns) {
  write_page(5, 1);
  open_and_sync();
  write_page(2, 2);
  EXPECT_THAT(rows_found(), ElementsAre(2, 5, 0));
}

TEST_F(IndexOnDisk, ForgetsAClearedRowUnlessItIsWrittenAgain) {
  write_page(1, 1);
  drive_->clear(DiskRowId{0});
  drive_->clear(DiskRowId{1});
  write_page(1, 2);
  sync();
  EXPECT_THAT(rows_found(), ElementsAre(1));
}

TEST_F(IndexOnDisk, SyncsOnlyOnceAFailedClearIsMadeGoodAndKeepsNoRowOfAFailedWrite) {
  fail_writes_beyond(offset_of(DiskRowId{0}));
  drive_->clear(DiskRowId{0});
  EXPECT_EQ(sync(), DiskResult::kFailed);
  DiskRow row = row_of(1, {0, 100}, {{1, 1}});
  EXPECT_EQ(write(row, {0, 100}), DiskResult::kFailed);
  EXPECT_EQ(sync(), DiskResult::kFailed);
  fail_writes_beyond(RLIM_INFINITY);
  EXPECT_EQ(sync(), DiskResult::kDone);
  EXPECT_THAT(rows_found(), IsEmpty());
}

TEST_F(IndexOnDisk, AWriteDoesNotDependOnTheClearsOfOtherRows) {
  write_page(9, 9);
  fail_writes_beyond(offset_of(DiskRowId{9}));
  drive_->clear(DiskRowId{9});
  DiskRow row = row_of(1, {0, 100}, {{1, 1}});
  EXPECT_EQ(write(row, {0, 100}), DiskResult::kDone);
  EXPECT_EQ(sync(), DiskResult::kFailed);
}

TEST_F(IndexOnDisk, NeedsNoRoomToClearARowThatWasNeverWritten) {
  fail_writes_beyond(offset_of(DiskRowId{9}));
  drive_->clear(DiskRowId{9});
  EXPECT_EQ(sync(), DiskResult::kDone);
}

TEST_F(IndexOnDisk, LeavesOutForGoodTheRowsThatAPowerCutHasTorn) {
  write_page(1, 1);
  sync();
  write_page(2, 2);
  write_page(3, 3);
  overwrite(DiskFile::kValues, 2 * kDiskPageBytes, "torn");
  EXPECT_THAT(rows_found(), ElementsAre(3, 1, 0));
  close_cleanly();
  EXPECT_THAT(rows_found(), ElementsAre(3, 1, 0));
}

TEST_F(IndexOnDisk, LeavesOutATornRowThatWasWrittenAfterItsClosing) {
  close_cleanly();
  write_page(1, 1);
  overwrite(DiskFile::kValues, kDiskPageBytes, "torn");
  EXPECT_THAT(rows_found(), ElementsAre(0));
}

// The damaged row stays, which shows that the opening has not read it.
TEST_F(IndexOnDisk, HasOnlyItsLastRowsReadAfterACrash) {
  sync();
  sync();
  write_page(1, 1);
  overwrite(DiskFile::kValues, 0, "rot");
  EXPECT_THAT(rows_found(), ElementsAre(1, 0));
}

TEST_F(IndexOnDisk, LeavesOutTornRowsThatNameNoSync) {
  write_page(1, 1);
  DiskRow newest = open_and_sync().rows.at(0);
  drive_->clear(DiskRowId{0});
  sync();
  const RowBytes merely_counted = encode_row({/*sequence=*/2, newest}, kLabelId);
  overwrite(DiskFile::kIndex, offset_of(newest.id),
            {reinterpret_cast<const char*>(merely_counted.data()), merely_counted.size()});
  EXPECT_THAT(rows_found(), ElementsAre(1));
  overwrite(DiskFile::kValues, kDiskPageBytes, "torn");
  EXPECT_THAT(rows_found(), IsEmpty());
}

TEST_F(IndexOnDisk, HoldsTheLabelOfTheLargestFleet) {
  DiskLabel label{.id = kLabelId, .is_closed_cleanly = true};
  label.observed_commits.resize(protocol::kMaxShards + 1, {.term = Term{3}});
  sync(label);
  EXPECT_EQ(encode(open()->label, kIndexFormat), encode(label, kIndexFormat));
}

TEST_F(IndexOnDisk, IsEmptiedByANewId) {
  sync({.id = kLabelId + 1});
  EXPECT_THAT(open()->rows, IsEmpty());
}

TEST_F(IndexOnDisk, OutlivesDamageToEitherHeaderButNotAsClosedCleanly) {
  for (const uint64_t copy : {0, 1}) {
    close_cleanly();
    overwrite(DiskFile::kIndex, copy * kHeaderBytes + 30, "damage");
    const DiskContents found = open().value();
    EXPECT_EQ(found.label.fleet, kFleet);
    EXPECT_FALSE(found.label.is_closed_cleanly);
    EXPECT_EQ(found.rows.size(), 1);
  }
}

TEST_F(IndexOnDisk, IsNotClosedCleanlyAgainWhenTheWriteOfAHeaderIsLost) {
  for (const uint64_t copy : {0, 1}) {
    close_cleanly();
    const std::string closed = contents_of(DiskFile::kIndex);
    open_and_sync();
    overwrite(DiskFile::kIndex, copy * kHeaderBytes, closed.substr(0, kHeaderBytes));
    EXPECT_FALSE(open()->label.is_closed_cleanly);
  }
}

TEST_F(IndexOnDisk, IsLeftAloneIfBothHeadersAreDamagedUntilAFreshStart) {
  overwrite(DiskFile::kIndex, 30, "damage");
  overwrite(DiskFile::kIndex, kHeaderBytes + 30, "damage");
  const std::string before = contents_of(DiskFile::kIndex);
  EXPECT_FALSE(open());
  EXPECT_TRUE(contents_of(DiskFile::kIndex) == before);
  options_.is_fresh = true;
  EXPECT_THAT(rows_found(), IsEmpty());
}

TEST_F(IndexOnDisk, LeavesOutRowsThatAreDamagedMisplacedOrSenseless) {
  const auto plant = [&](const DiskRow& row, uint32_t place) {
    overwrite(DiskFile::kIndex, offset_of(DiskRowId{place}),
              as_text(encode_row({9, row}, kLabelId)));
  };
  write_page(1, 1);
  drive_.reset();
  overwrite(DiskFile::kIndex, offset_of(DiskRowId{1}) + 20, "x");
  plant(row_of(2, {0, 100}, {{2, 1}}), 3);
  plant(row_of(4, {0, 5000}, {{4, 1}}), 4);
  plant(row_of(5, {0, 100}, {{5, 2}}), 5);
  plant(row_of(6, {0, 100}, {{UINT32_MAX, 1}}), 6);
  plant(row_of(7, {0, 100}, {{7, 1}}), 7);
  plant(row_of(5000, {0, 100}, {{8, 1}}), 5000);
  EXPECT_THAT(rows_found(), testing::UnorderedElementsAre(7, 0));
}

TEST_F(IndexOnDisk, NeverBringsBackARowThatARunHasLeftOut) {
  write_page(1, 3000);
  std::filesystem::resize_file(path_of(DiskFile::kValues), 8 * kMiB);
  for (const uint64_t bytes : {8 * kMiB, 16 * kMiB}) {
    options_.bytes = bytes;
    EXPECT_THAT(rows_found(), ElementsAre(0));
    EXPECT_EQ(std::filesystem::file_size(path_of(DiskFile::kValues)), bytes);
  }
}

}  // namespace
}  // namespace poolkv::owner
