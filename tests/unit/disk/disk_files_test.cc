#include "scratch_disk.h"

namespace poolkv::owner {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

IndexRow one_page(uint32_t row, uint64_t sequence, uint32_t page) {
  return {sequence, {SlotId{row}, {.size = 100}, {{page, 1}}}};
}

class DiskFilesTest : public ScratchDisk {
 protected:
  Result<DiskFiles> open(protocol::FleetId fleet = kFleet) {
    return DiskFiles::open(options_, fleet);
  }

  void write(const std::vector<IndexRow>& rows) {
    const Result<DiskFiles> files = open();
    for (const IndexRow& row : rows) {
      ASSERT_TRUE(files->write_row(row));
    }
  }

  static std::vector<uint32_t> rows_of(const Result<DiskFiles>& files) {
    std::vector<uint32_t> numbers;
    for (const IndexRow& row : files->read_rows()) {
      numbers.push_back(raw(row.entry.row));
    }
    return numbers;
  }

  void expect_emptied(const Result<DiskFiles>& files, const std::string& reason) {
    EXPECT_THAT(files->warnings(), testing::Contains(HasSubstr(reason)));
    EXPECT_THAT(rows_of(files), IsEmpty());
  }
};

TEST_F(DiskFilesTest, AreCreatedPrivateAndAtFullSize) {
  write({});
  EXPECT_EQ(fs::status(options_.folder).permissions(), fs::perms::owner_all);
  fs::permissions(path_of(kIndexFile), fs::perms::all);
  write({});
  for (const char* file : {kIndexFile, kValuesFile}) {
    EXPECT_EQ(fs::status(path_of(file)).permissions(), fs::perms{0600});
  }
  EXPECT_EQ(fs::file_size(path_of(kValuesFile)), options_.bytes);
}

TEST_F(DiskFilesTest, GiveBackTheirRowsNewestFirst) {
  write({one_page(0, 2, 0), one_page(5, 3, 1), one_page(2, 1, 2)});
  EXPECT_THAT(rows_of(open()), ElementsAre(5, 0, 2));
}

TEST_F(DiskFilesTest, LeaveOutRowsThatAreDamagedOrMakeNoSense) {
  IndexRow too_few_pages = one_page(3, 4, 3);
  too_few_pages.entry.value.size = kDiskPageBytes + 1;
  IndexRow too_many_pages = one_page(4, 5, 4);
  too_many_pages.entry.runs.push_back({9, 1});
  write({one_page(0, 1, 0), one_page(1, 2, 1), one_page(2, 3, UINT32_MAX), too_few_pages,
         too_many_pages, one_page(1'000'000, 6, 5)});
  overwrite(kIndexFile, offset_of(SlotId{1}) + 20, as_bytes("x"));
  EXPECT_THAT(rows_of(open()), ElementsAre(0));
}

TEST_F(DiskFilesTest, KeepWhatStillFitsWhenTheSizeChanges) {
  write({one_page(0, 1, 0), one_page(1, 2, 3000)});
  options_.bytes = 8 * kMiB;
  const Result<DiskFiles> files = open();
  EXPECT_THAT(files->warnings(), testing::Contains(HasSubstr("its size was 16")));
  EXPECT_THAT(rows_of(files), ElementsAre(0));
  EXPECT_EQ(fs::file_size(path_of(kValuesFile)), options_.bytes);
}

TEST_F(DiskFilesTest, AreEmptiedInAnotherFleet) {
  write({one_page(0, 1, 0)});
  overwrite(kValuesFile, 0, as_bytes("prompt"));
  expect_emptied(open(protocol::FleetId{8}), "another fleet");
  EXPECT_EQ(std::ifstream(path_of(kValuesFile)).get(), 0);
}

TEST_F(DiskFilesTest, AreEmptiedIfTheirHeaderIsDamaged) {
  write({one_page(0, 1, 0)});
  overwrite(kIndexFile, 100, as_bytes("x"));
  expect_emptied(open(), "damaged");
}

TEST_F(DiskFilesTest, AreEmptiedIfTheyHaveAnotherFormat) {
  write({one_page(0, 1, 0)});
  overwrite(kIndexFile, 0, encode_header({kDiskFormat + 1, options_.owner, kFleet}));
  expect_emptied(open(), "format");
}

TEST_F(DiskFilesTest, AreLeftAloneByAnotherOwner) {
  write({one_page(0, 1, 0)});
  const DiskOptions other{options_.folder, "owner-2", kMiB};
  EXPECT_THAT(DiskFiles::open(other, protocol::FleetId{8}).error().message,
              HasSubstr("belongs to the owner 'owner-1'"));
  EXPECT_EQ(fs::file_size(path_of(kValuesFile)), options_.bytes);
  EXPECT_THAT(rows_of(open()), ElementsAre(0));
}

TEST_F(DiskFilesTest, HaveOneUserAtATime) {
  const Result<DiskFiles> first = open();
  EXPECT_THAT(open().error().message, HasSubstr("another process is using it"));
}

TEST_F(DiskFilesTest, AreNeverLinksToOtherFiles) {
  const fs::path victim = root_ / "victim";
  std::ofstream(victim) << "precious";
  fs::create_directory(options_.folder);
  fs::create_symlink(victim, path_of(kValuesFile));
  EXPECT_THAT(open().error().message, HasSubstr("is a link"));
  fs::remove(path_of(kValuesFile));
  fs::create_hard_link(victim, path_of(kValuesFile));
  EXPECT_THAT(open().error().message, HasSubstr("is a link"));
  EXPECT_EQ(fs::file_size(victim), 8);
}

TEST_F(DiskFilesTest, DoNotFillAFilesystemThatIsTooSmall) {
  options_.bytes = 2 * fs::space(root_).capacity;
  EXPECT_THAT(open().error().message, HasSubstr("lower --disk-size"));
  EXPECT_EQ(fs::file_size(path_of(kValuesFile)), 0);
}

}  // namespace
}  // namespace poolkv::owner
