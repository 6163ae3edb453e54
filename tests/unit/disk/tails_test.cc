// Values that lie in more runs than one row can name.
#include "scratch_drive.h"

namespace poolkv::owner {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class TailsOnDisk : public ScratchDrive {
 protected:
  static constexpr DiskRowId kFirstTail{1};

  TailsOnDisk() { open_and_sync(); }

  // On every other page from the first, with tails in every other place of the index.
  DiskRow write_scattered(uint32_t size, uint32_t pages, uint32_t first_page = 0) {
    DiskRow row = row_of(0, {0, size}, {});
    for (uint32_t page = 0; page < pages; ++page) {
      row.runs.push_back({first_page + 2 * page, 1});
    }
    for (uint32_t tail = 0; tail < tails_for(pages); ++tail) {
      row.tails.push_back(DiskRowId{raw(kFirstTail) + 2 * tail});
    }
    EXPECT_EQ(write(row, {0, size}), DiskResult::kDone);
    return row;
  }

  DiskRow write_with_two_tails(uint32_t first_page = 0) {
    return write_scattered(20 * kDiskPageBytes, 20, first_page);
  }

  std::string bytes_at(DiskRowId id) {
    return contents_of(DiskFile::kIndex).substr(offset_of(id), kRowBytes);
  }
};

TEST_F(TailsOnDisk, GiveTheNextRunTheWholeValueWithOrWithoutPadding) {
  constexpr uint32_t kSize = 3 * kMiB + 1;
  for (const uint32_t pages : {disk_pages_for(kSize), padded_pages_for(kSize)}) {
    const DiskRow written = write_scattered(kSize, pages);
    const DiskRow found = open_and_sync().rows.at(0);
    EXPECT_EQ(found.runs, written.runs);
    EXPECT_EQ(found.tails, written.tails);
    EXPECT_EQ(read(found, Extent{kHalf, kSize}), DiskResult::kDone);
    EXPECT_TRUE(std::ranges::equal(pool_bytes({0, kSize}), pool_bytes({kHalf, kSize})));
  }
}

TEST_F(TailsOnDisk, EndTheirRowForGoodIfOneIsTorn) {
  for (const uint32_t torn : {1, 3}) {
    write_with_two_tails();
    const std::string whole = bytes_at(DiskRowId{torn});
    overwrite(DiskFile::kIndex, offset_of(DiskRowId{torn}) + 40, "torn");
    EXPECT_THAT(rows_found(), IsEmpty());
    overwrite(DiskFile::kIndex, offset_of(DiskRowId{torn}), whole);
    EXPECT_THAT(rows_found(), IsEmpty());
  }
}

TEST_F(TailsOnDisk, OfAnEarlierWriteCompleteNoLaterRow) {
  write_with_two_tails();
  const std::string stale = bytes_at(kFirstTail);
  drive_->clear(DiskRowId{0});
  sync();
  ASSERT_THAT(rows_found(), IsEmpty());
  write_with_two_tails(/*first_page=*/100);
  overwrite(DiskFile::kIndex, offset_of(kFirstTail), stale);  // The new one's write was lost.
  EXPECT_THAT(rows_found(), IsEmpty());
}

TEST_F(TailsOnDisk, KeepADiskFromShrinkingOnlyWhileTheirRowCounts) {
  const uint64_t bytes = options_.bytes;
  write_with_two_tails(/*first_page=*/8 * kMiB / kDiskPageBytes - 20);
  options_.bytes = 8 * kMiB;
  EXPECT_FALSE(open());
  options_.bytes = bytes;
  ASSERT_THAT(rows_found(), ElementsAre(0));
  drive_->clear(DiskRowId{0});
  sync();
  options_.bytes = 8 * kMiB;
  EXPECT_THAT(rows_found(), IsEmpty());
}

}  // namespace
}  // namespace poolkv::owner
