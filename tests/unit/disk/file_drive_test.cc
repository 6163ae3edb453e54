#include "owner/disk/file_drive.h"

#include <condition_variable>
#include <map>
#include <random>
#include <thread>

#include "base/checksum.h"
#include "owner/disk/operation.h"
#include "scratch_disk.h"

namespace poolkv::owner {
namespace {

// Values are written from the first half of the pool, and read into the second.
constexpr uint64_t kHalf = 4 * kMiB;

class FileDriveTest : public ScratchDisk, DriveHost {
 protected:
  using Entries = std::optional<std::vector<DiskEntry>>;

  FileDriveTest() {
    std::generate_n(pool_.begin(), kHalf,
                    [random = std::mt19937()]() mutable { return std::byte(random()); });
  }

  Entries start() {
    drive_.emplace(options_, static_cast<DriveHost&>(*this));
    drive_->open(kFleet);
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [&] { return opened_.has_value(); });
    return *std::exchange(opened_, std::nullopt);
  }

  DiskEntry entry_of(uint32_t row, Extent from, const PageRuns& runs) {
    return {SlotId{row}, {.size = from.size, .checksum = crc32c(pool_bytes(from))}, runs};
  }

  DiskResult await(DiskOpId id) {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [&] { return results_.contains(id); });
    return results_.extract(id).mapped();
  }

  DiskResult write(const DiskEntry& entry, Extent from) {
    drive_->write(DiskOpId{0}, entry, from);
    return await(DiskOpId{0});
  }

  DiskResult read(const DiskEntry& entry, std::optional<Extent> into = std::nullopt) {
    drive_->read(DiskOpId{0}, entry, into);
    return await(DiskOpId{0});
  }

  MutableByteSpan pool_bytes(Extent extent) override {
    return std::span(pool_).subspan(extent.offset, extent.size);
  }

  void on_disk_opened(Entries entries) override {
    const std::lock_guard lock(mutex_);
    opened_.emplace(std::move(entries));
    changed_.notify_all();
  }

  void on_disk_done(std::span<const DiskCompletion> completions) override {
    const std::lock_guard lock(mutex_);
    for (const auto& [id, result] : completions) {
      EXPECT_TRUE(results_.emplace(id, result).second);
    }
    changed_.notify_all();
  }

  bool is_untouched(Extent extent) {
    return std::ranges::count(pool_bytes(extent), std::byte{0}) == extent.size;
  }

  Bytes pool_{2 * kHalf};
  std::mutex mutex_;
  std::condition_variable changed_;
  std::optional<Entries> opened_;
  std::map<DiskOpId, DiskResult> results_;
  std::optional<FileDrive> drive_;
};

TEST_F(FileDriveTest, ReadsBackAScatteredValueAfterARestart) {
  const Extent from{3, 700 * kDiskPageBytes - 5};
  const Extent into{kHalf, from.size};
  EXPECT_TRUE(start()->empty());
  EXPECT_EQ(write(entry_of(4, from, {{900, 300}, {7, 1}, {100, 399}}), from), DiskResult::kDone);
  const Entries found = start();
  ASSERT_EQ(found->size(), 1);
  EXPECT_EQ(read(found->front(), into), DiskResult::kDone);
  EXPECT_TRUE(std::ranges::equal(pool_bytes(from), pool_bytes(into)));
  EXPECT_TRUE(is_untouched({kHalf + from.size, kDiskPageBytes}));
}

TEST_F(FileDriveTest, KeepsManySmallNeighboursApart) {
  constexpr uint32_t kValues = 300;
  constexpr uint32_t kSize = 5000;
  const auto place = [](uint64_t half, uint64_t value) {
    return Extent{half + value * kSize, kSize};
  };
  start();
  for (const uint64_t half : {uint64_t{0}, kHalf}) {
    for (uint32_t value = 0; value < kValues; ++value) {
      const DiskEntry entry = entry_of(value, place(0, value), {{2 * value, 2}});
      half == 0 ? drive_->write(DiskOpId{value}, entry, place(half, value))
                : drive_->read(DiskOpId{value}, entry, place(half, value));
    }
    for (uint32_t value = 0; value < kValues; ++value) {
      EXPECT_EQ(await(DiskOpId{value}), DiskResult::kDone);
    }
  }
  EXPECT_TRUE(std::ranges::equal(pool_bytes({0, kHalf}).first(size_t{kValues} * kSize),
                                 pool_bytes({kHalf, kValues * kSize})));
}

TEST_F(FileDriveTest, CountsWritesAcrossRestartsEvenOfEmptyValues) {
  for (const uint32_t row : {1, 2, 0}) {
    start();
    EXPECT_EQ(write({SlotId{row}}, {}), DiskResult::kDone);
    EXPECT_EQ(start()->front().row, SlotId{row});
  }
}

TEST_F(FileDriveTest, WritesNoRowForBytesThatChangedInThePool) {
  const Extent from{0, 100};
  const DiskEntry entry = entry_of(0, from, {{0, 1}});
  pool_[50] ^= std::byte{1};
  start();
  EXPECT_EQ(write(entry, from), DiskResult::kMismatch);
  EXPECT_TRUE(start()->empty());
}

TEST_F(FileDriveTest, TellsDamagedBytesFromAFileThatWasCutShort) {
  const Extent from{0, 2 * kDiskPageBytes};
  const DiskEntry entry = entry_of(0, from, {{0, 2}});
  start();
  write(entry, from);
  EXPECT_EQ(read(entry), DiskResult::kDone);
  overwrite(kValuesFile, 5000, as_bytes("damage"));
  EXPECT_EQ(read(entry), DiskResult::kMismatch);
  std::filesystem::resize_file(path_of(kValuesFile), kDiskPageBytes);
  EXPECT_EQ(read(entry), DiskResult::kFailed);
}

TEST_F(FileDriveTest, LeavesThePoolAloneOnceAReadIsAbandoned) {
  const Extent from{0, kHalf};
  const Extent into{kHalf, kHalf};
  const DiskEntry entry = entry_of(0, from, {{0, kHalf / kDiskPageBytes}});
  start();
  write(entry, from);
  for (int round = 0; round < 50; ++round) {
    drive_->read(DiskOpId{1}, entry, into);
    std::this_thread::sleep_for(round * 40us);
    drive_->abandon(DiskOpId{1});
    std::ranges::fill(pool_bytes(into), std::byte{0});
    EXPECT_NE(await(DiskOpId{1}), DiskResult::kMismatch);
    ASSERT_TRUE(is_untouched(into));
  }
}

TEST_F(FileDriveTest, SaysSoIfItCannotBeOpened) {
  std::ofstream(options_.folder) << "a file";
  EXPECT_FALSE(start().has_value());
}

TEST(PieceQueue, JoinsNeighboursUpToABatch) {
  PieceQueue queue;
  for (const PageRun run : {PageRun{0, 1}, {1, 2}, {3, kBatchPages + 1}, {900, 1}}) {
    queue.add(
        std::make_shared<Operation>(DiskOpId{}, IndexRow{0, {.runs = {run}}}, MutableByteSpan()));
  }
  for (const uint32_t pages : {3U, kBatchPages, 1U, 1U}) {
    EXPECT_EQ(queue.take().pages.count, pages);
  }
  EXPECT_TRUE(queue.empty());
}

}  // namespace
}  // namespace poolkv::owner
