#include "owner/core/copies/copy_table.h"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/ptrace.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <functional>
#include <map>

#include "base/checksum.h"
#include "owner/core/copies/slide.h"
#include "pool/shared_index_writer.h"

namespace poolkv::owner {
namespace {

class CopyTableTest : public testing::Test {
 protected:
  static constexpr uint64_t kPool = 2 * pool::kSegmentBytes;
  static constexpr uint32_t kRows = 8;

  // All that a successor learns.
  struct Contents {
    std::map<SlotId, Row> rows;
    std::vector<Term> terms;
    protocol::FleetId fleet{};
    uint64_t pool_bytes = 0;
    uint64_t id = 0;

    bool operator==(const Contents&) const = default;
  };

  static Row row_at(uint64_t offset, uint32_t size = 5000) {
    return {
        .key = {offset, 1}, .value = {Incarnation{3}, offset + 1}, .offset = offset, .size = size};
  }

  void SetUp() override {
    table_.set_fleet(protocol::FleetId{7});
    table_.set_observed_commit(GroupId{1}, {.term = Term{4}});
    table_.set_row(SlotId{0}, row_at(64 * kKiB));
    table_.set_row(SlotId{2}, row_at(0));
  }
  void TearDown() override { munmap(memory_.data(), memory_.size()); }

  Bytes image(size_t bytes = CopyTable::bytes_for(kRows)) const {
    return {memory_.begin(), memory_.begin() + bytes};
  }

  static std::optional<Contents> contents_of(Bytes image) {
    const Result<CopyTable> table = CopyTable::open(image);
    if (!table) {
      return std::nullopt;
    }
    Contents contents{
        .fleet = table->fleet(), .pool_bytes = table->pool_bytes(), .id = table->id()};
    for (const CopyTable::Entry& entry : table->found()) {
      contents.rows[entry.slot] = entry.row;
    }
    for (const ObservedCommit& observed_commit : table->observed_commits()) {
      contents.terms.push_back(observed_commit.term);
    }
    return contents;
  }

  // Each state that the memory is in between two instructions of a process that makes the change.
  std::vector<Bytes> images_during(const std::function<void()>& change,
                                   size_t bytes = CopyTable::bytes_for(kRows)) const {
    const pid_t child = fork();
    if (child == 0) {
      ptrace(PTRACE_TRACEME, 0, nullptr, nullptr);
      raise(SIGSTOP);
      change();
      raise(SIGKILL);
    }
    std::vector<Bytes> images = {image(bytes)};
    for (int status = 0; waitpid(child, &status, 0) == child && WIFSTOPPED(status);) {
      // Under a sanitizer, to compare byte by byte at every step would take many minutes.
      if (std::memcmp(memory_.data(), images.back().data(), bytes) != 0) {
        images.push_back(image(bytes));
      }
      ptrace(PTRACE_SINGLESTEP, child, nullptr, nullptr);
    }
    return images;
  }

  void expect_atomic(const std::function<void()>& change) {
    const std::vector<Bytes> images = images_during(change);
    ASSERT_GT(images.size(), 4);
    const std::optional<Contents> before = contents_of(images.front());
    const std::optional<Contents> after = contents_of(images.back());
    ASSERT_TRUE(before && after && before != after);
    for (const Bytes& image : images) {
      const std::optional<Contents> found = contents_of(image);
      EXPECT_TRUE(found == before || found == after);
    }
  }

  static MutableByteSpan shared_memory(uint64_t bytes) {
    void* start = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    return {static_cast<std::byte*>(start), bytes};
  }

  MutableByteSpan memory_ = shared_memory(CopyTable::bytes_for(pool::slot_limit(kPool)));
  CopyTable table_ = CopyTable::create(memory_, kPool, 99);
};

TEST_F(CopyTableTest, TheSuccessorFindsWhatWasWrittenInTheOrderOfPlaces) {
  table_.set_age(SlotId{2}, {.reuse_class = 5});
  table_.set_being_sent(SlotId{0}, true);
  const Result<CopyTable> next = CopyTable::open(memory_);
  ASSERT_TRUE(next);
  ASSERT_EQ(next->found().size(), 2);
  EXPECT_EQ(next->found()[0].row, row_at(0));
  EXPECT_EQ(next->found()[0].age.reuse_class, 5);
  EXPECT_EQ(next->found()[1].slot, SlotId{0});
  EXPECT_TRUE(next->found()[1].row.is_being_sent);
  EXPECT_EQ(contents_of(image())->terms, (std::vector{Term{}, Term{4}}));
  EXPECT_EQ(next->id(), 99);
}

TEST_F(CopyTableTest, AKillAtAnyInstructionLeavesARowMovedOrNot) {
  expect_atomic([&] { table_.set_row(SlotId{2}, row_at(kMiB)); });
}

TEST_F(CopyTableTest, AKillAtAnyInstructionOfASlideLeavesItsBlockWhole) {
  const size_t progress_at = CopyTable::bytes_for(kRows);
  const size_t pool_at = progress_at + sizeof(SlideProgress);
  const auto progress_in = [&](MutableByteSpan all) {
    return reinterpret_cast<SlideProgress*>(&all[progress_at]);
  };
  const auto pool_in = [&](MutableByteSpan all) -> PoolBytes {
    return [=](Extent part) { return all.subspan(pool_at + part.offset, part.size); };
  };
  const Extent from{12 * kKiB, 9000};
  Row row = row_at(from.offset, from.size);
  std::ranges::generate(pool_in(memory_)(from),
                        [next = 0]() mutable { return static_cast<std::byte>(next++ % 251); });
  row.checksum = crc32c(pool_in(memory_)(from));
  table_.set_row(SlotId{1}, row);

  const auto slide = [&] {
    row.offset = 8 * kKiB;
    slide_down(*progress_in(memory_), pool_in(memory_), from, row.offset);
    table_.set_row(SlotId{1}, row);
  };
  std::vector<Bytes> images = images_during(slide, pool_at + from.offset + from.size);
  ASSERT_GT(images.size(), 10);
  for (Bytes& image : images) {
    Result<CopyTable> next = CopyTable::open(image);
    ASSERT_TRUE(next);
    finish_slide(*progress_in(image), pool_in(image), *next);
    const Row& found = next->found().at(1).row;
    ASSERT_EQ(crc32c(pool_in(image)({found.offset, found.size})), row.checksum);
    ASSERT_EQ(contents_of(image)->rows.at(SlotId{1}), found);
  }
}

TEST_F(CopyTableTest, AKillAtAnyInstructionLeavesARowAddedOrNot) {
  expect_atomic([&] { table_.set_row(SlotId{5}, row_at(kMiB)); });
}

TEST_F(CopyTableTest, AKillAtAnyInstructionLeavesARowClearedOrNot) {
  expect_atomic([&] { table_.set_row(SlotId{0}, std::nullopt); });
}

TEST_F(CopyTableTest, AKillAtAnyInstructionLeavesAnObservedCommitStoredOrNot) {
  expect_atomic([&] { table_.set_observed_commit(GroupId{4}, {.term = Term{9}}); });
}

TEST_F(CopyTableTest, NoChangedByteGoesUnnoticedUnlessItMeansNothing) {
  const Bytes good = image();
  const std::optional<Contents> written = contents_of(good);
  size_t noticed = 0;
  for (size_t place = 0; place < good.size(); ++place) {
    if (place == kKiB) {
      place = CopyTable::bytes_for(0);  // The observed commits in between were never written.
    }
    Bytes bad = good;
    bad[place] ^= std::byte{0x10};
    const std::optional<Contents> found = contents_of(bad);
    EXPECT_TRUE(!found || found == written) << place;
    noticed += found ? 0 : 1;
  }
  EXPECT_GT(noticed, 3 * sizeof(Row) + 2 * sizeof(ObservedCommit));
}

TEST_F(CopyTableTest, RowsThatAreZeroedSwappedOrCutOffAreDamage) {
  const size_t first = CopyTable::bytes_for(0);
  const size_t second = CopyTable::bytes_for(1);
  Bytes zeroed = image();
  std::fill(&zeroed[first], &zeroed[second], std::byte{});
  Bytes swapped = image();
  std::swap_ranges(&swapped[first], &swapped[second], &swapped[second]);
  Bytes cut_off = image();
  cut_off.resize(second);
  EXPECT_FALSE(contents_of(zeroed) || contents_of(swapped) || contents_of(cut_off));
}

TEST_F(CopyTableTest, APlaceThatNoAllocatorGivesIsDamage) {
  for (const Row& row : {row_at(4 * kKiB), row_at(kMiB + 1), row_at(kPool),
                         row_at(pool::kSegmentBytes - 4 * kKiB), row_at(0, 0)}) {
    table_.set_row(SlotId{1}, row);
    EXPECT_FALSE(contents_of(image())) << row.offset;
  }
}

}  // namespace
}  // namespace poolkv::owner
