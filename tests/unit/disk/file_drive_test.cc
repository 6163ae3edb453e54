#include "base/checksum.h"
#include "scratch_drive.h"

namespace poolkv::owner {
namespace {

using ValuesOnDisk = ScratchDrive;

TEST_F(ValuesOnDisk, AreReadBackFromScatteredPagesAfterARestart) {
  const Extent from{3, 700 * kDiskPageBytes - 5};
  const Extent into{kHalf, from.size};
  DiskRow row = row_of(4, from, {{900, 300}, {7, 1}, {100, 396}, {1, 1}, {3, 1}, {5, 1}});
  row.is_pinned = true;
  row.generation = protocol::NamespaceGeneration::of(protocol::NamespaceId{3}, 9);
  open_and_sync();
  EXPECT_EQ(write(row, from), DiskResult::kDone);

  const DiskRow found = open_and_sync().rows.at(0);
  EXPECT_TRUE(found.is_pinned);
  EXPECT_EQ(found.generation.number(), row.generation.number());
  EXPECT_EQ(read(found, into), DiskResult::kDone);
  EXPECT_TRUE(std::ranges::equal(pool_bytes(from), pool_bytes(into)));
  EXPECT_TRUE(is_blank(pool_bytes({kHalf + from.size, kDiskPageBytes})));
}

TEST_F(ValuesOnDisk, StayApartThoughTheyShareCalls) {
  constexpr uint32_t kValues = 300;
  constexpr uint32_t kSize = 5000;
  open_and_sync();
  std::vector<DiskRow> rows;
  for (uint32_t value = 0; value < kValues; ++value) {
    const Extent from{uint64_t{value} * kSize, kSize};
    drive_->write(DiskOpId{value}, rows.emplace_back(row_of(value, from, {{2 * value, 2}})), from);
  }
  for (uint32_t value = 0; value < kValues; ++value) {
    rows[value].hash = await(DiskOpId{value}).hash;
  }
  for (uint32_t value = 0; value < kValues; ++value) {
    drive_->read(DiskOpId{value}, rows[value], Extent{kHalf + value * kSize, kSize});
  }
  for (uint32_t value = 0; value < kValues; ++value) {
    EXPECT_EQ(await(DiskOpId{value}).result, DiskResult::kDone);
  }
  EXPECT_TRUE(
      std::ranges::equal(pool_bytes({0, kValues * kSize}), pool_bytes({kHalf, kValues * kSize})));
}

TEST_F(ValuesOnDisk, MayBeEmpty) {
  DiskRow row = row_of(0, {}, {});
  open_and_sync();
  EXPECT_EQ(write(row, {}), DiskResult::kDone);
  EXPECT_EQ(read(open_and_sync().rows.at(0), Extent{}), DiskResult::kDone);
}

TEST_F(ValuesOnDisk, AreToldFromOthersWithTheSameChecksum) {
  const std::array places = {Extent{0, 1000}, Extent{1000, 1000}};
  std::vector<DiskRow> rows;
  open_and_sync();
  for (const Extent place : places) {
    const MutableByteSpan bytes = pool_bytes(place);
    copy_bytes(encode(crc32c(bytes.first(996))), &bytes[996]);
    DiskRow& row = rows.emplace_back(row_of(0, place, {{0, 1}}));
    row.value.checksum.ieee = {};  // Only the disk's hash can tell them apart.
    EXPECT_EQ(write(row, place), DiskResult::kDone);
  }
  ASSERT_EQ(rows[0].value.checksum.castagnoli, rows[1].value.checksum.castagnoli);
  EXPECT_EQ(read(rows[0]), DiskResult::kMismatch);
  EXPECT_EQ(read(rows[1]), DiskResult::kDone);
}

TEST_F(ValuesOnDisk, MatchOnlyUnderTheirOwnIdAndInTheirOwnOrder) {
  const Extent from{0, 2 * kDiskPageBytes};
  DiskRow row = row_of(0, from, {{0, 1}, {5, 1}});
  open_and_sync();
  write(row, from);
  std::array others = {row, row, row};
  ++others[0].value.id.sequence;
  others[1].value.id.writer = Incarnation{2};
  std::ranges::reverse(others[2].runs);
  for (const DiskRow& other : others) {
    EXPECT_EQ(read(other), DiskResult::kMismatch);
  }
}

TEST_F(ValuesOnDisk, GetNoRowIfTheirBytesChangedInThePool) {
  const Extent from{0, 100};
  DiskRow row = row_of(0, from, {{0, 1}});
  pool_bytes(from)[50] ^= std::byte{1};
  open_and_sync();
  EXPECT_EQ(write(row, from), DiskResult::kMismatch);
  EXPECT_THAT(rows_found(), testing::IsEmpty());
}

TEST_F(ValuesOnDisk, DoNotMatchOnceDamagedOrCutOff) {
  open_and_sync();
  write_page(0, 0);
  write_page(1, 1);
  const std::vector<DiskRow> rows = open_and_sync().rows;
  overwrite(DiskFile::kValues, 50, "damage");
  std::filesystem::resize_file(path_of(DiskFile::kValues), kDiskPageBytes);
  EXPECT_EQ(read(rows.at(0)), DiskResult::kMismatch);
  EXPECT_EQ(read(rows.at(1)), DiskResult::kMismatch);
}

TEST_F(ValuesOnDisk, LeaveThePoolAloneOnceTheirReadIsAbandoned) {
  const Extent from{0, kMiB};
  const Extent into{kHalf, kMiB};
  DiskRow row = row_of(0, from, {{0, disk_pages_for(from.size)}});
  open_and_sync();
  write(row, from);
  for (int round = 0; round < 30; ++round) {
    drive_->read({}, row, into);
    drive_->flush();
    std::this_thread::sleep_for(round * 30us);
    drive_->abandon({});
    std::ranges::fill(pool_bytes(into), std::byte{0});
    EXPECT_NE(await({}).result, DiskResult::kMismatch);
    ASSERT_TRUE(is_blank(pool_bytes(into)));
  }
}

TEST(PieceQueue, JoinsTheOldestPiecesNeighboursUpToABuffer) {
  PieceQueue queue;
  for (const PageRun run : {PageRun{11, 1}, {0, 2}, {13, kPiecePages + 1}, {12, 1}, {10, 1}}) {
    const auto size = static_cast<uint32_t>(run.count * kDiskPageBytes);
    queue.add(std::make_shared<ValueIo>(DiskOpId{}, DiskRow{.value = {.size = size}, .runs = {run}},
                                        MutableByteSpan()));
  }
  Bytes buffer(kPiecePages * kDiskPageBytes);
  for (const uint32_t pages : {3U, 2U, kPiecePages, 1U}) {
    EXPECT_EQ(queue.take(buffer)->range.size, pages * kDiskPageBytes);
  }
}

}  // namespace
}  // namespace poolkv::owner
