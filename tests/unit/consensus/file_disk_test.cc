#include "consensus/storage/file_disk.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>
#include <fstream>

#include "base/format_mark.h"

namespace poolkv::consensus {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::HasSubstr;
using Texts = std::vector<std::string>;

constexpr GroupId kGroup{7};

class TextSnapshot final : public Snapshot {
 public:
  explicit TextSnapshot(Texts chunks) : chunks_(std::move(chunks)) {}

  bool next(Bytes& chunk) override {
    if (next_ == chunks_.size()) {
      return false;
    }
    const ByteSpan bytes = as_bytes(chunks_[next_++]);
    chunk.assign(bytes.begin(), bytes.end());
    return true;
  }

 private:
  Texts chunks_;
  size_t next_ = 0;
};

bool eventually(const std::function<bool()>& holds) {
  const Time deadline = Clock::now() + 60s;
  while (!holds()) {
    if (Clock::now() > deadline) {
      return false;
    }
    std::this_thread::sleep_for(1ms);
  }
  return true;
}

// Makes writes beyond `bytes` into any file fail, as on a full disk.
class FileSizeLimit {
 public:
  explicit FileSizeLimit(rlim_t bytes) {
    std::signal(SIGXFSZ, SIG_IGN);
    getrlimit(RLIMIT_FSIZE, &before_);
    const rlimit limit{bytes, before_.rlim_max};
    setrlimit(RLIMIT_FSIZE, &limit);
  }
  ~FileSizeLimit() { setrlimit(RLIMIT_FSIZE, &before_); }

 private:
  rlimit before_{};
};

// For the rest of this process, as with a network disk that is away.
void fail_every_call_of(uint32_t system_call) {
  std::array<sock_filter, 4> steps{{
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, system_call, 0, 1),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EIO),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
  }};
  const sock_fprog filter{steps.size(), steps.data()};
  ASSERT_EQ(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), 0);
  ASSERT_EQ(prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter), 0);
}

class FileDiskTest : public testing::Test {
 protected:
  void SetUp() override { reopen(); }
  void TearDown() override {
    disk_.reset();
    fs::remove_all(folder_);
  }

  Result<std::unique_ptr<FileDisk>> open(const std::string& name) {
    return FileDisk::open(folder_, name, {[] {}, [this](const Error&) { ++troubles_; }});
  }

  Folder opened() const { return *Folder::open(folder_); }

  // In the place of the disk, so that the test chooses what stands for the manifest.
  std::unique_ptr<FileLog> log_with_manifest(int file) {
    static LabelFile label(opened(), Label::of(kNewestFormat, "m0", {}));
    disk_.reset();
    const DiskEvents events{[] {}, [this](const Error&) { ++troubles_; }};
    return std::make_unique<FileLog>(opened(), label, events, Fd(file), [] { return 0; });
  }

  Texts reopen() {
    disk_.reset();
    disk_ = *open("m0");
    Texts log;
    end_ = disk_->read_log([&](Position, ByteSpan bytes) { log.emplace_back(as_text(bytes)); });
    return log;
  }

  void append(std::string_view text) {
    end_ += text.size();
    disk_->append(Bytes(as_bytes(text).begin(), as_bytes(text).end()));
  }

  bool syncs() {
    return eventually([&] { return disk_->durable() == end_; });
  }

  bool save(Texts chunks) {
    disk_->save(kGroup, std::make_unique<TextSnapshot>(std::move(chunks)));
    std::optional<SaveResult> result;
    return eventually([&] { return (result = disk_->take_save_result()).has_value(); }) &&
           result->ok;
  }

  std::optional<Texts> read_snapshot() {
    Texts chunks;
    const bool is_whole = disk_->read_snapshot(kGroup, [&](ByteSpan chunk) {
      chunks.emplace_back(as_text(chunk));
      return true;
    });
    return is_whole ? std::optional(chunks) : std::nullopt;
  }

  void flip_byte(const std::string& name, std::streamoff offset) {
    std::fstream file(folder_ / name, std::ios::in | std::ios::out | std::ios::binary);
    const int byte = file.seekg(offset).get();
    ASSERT_TRUE(file.seekp(offset).put(static_cast<char>(~byte)));
  }

  const Path folder_ = fs::temp_directory_path() / ("poolkv-disk-" + std::to_string(entropy()));
  std::unique_ptr<FileDisk> disk_;
  Position end_ = 0;
  std::atomic<int> troubles_ = 0;
};

TEST_F(FileDiskTest, TheLogGoesOnAcrossRuns) {
  append("one");
  append("two");
  ASSERT_TRUE(syncs());
  reopen();
  reopen();
  append("three");
  EXPECT_THAT(reopen(), ElementsAre("one", "two", "three"));
  EXPECT_EQ(troubles_, 0);
}

TEST_F(FileDiskTest, ARunKeepsNoMoreOfTheDiskThanItHasWritten) {
  for (const std::string text : {"one", "two", "six"}) {
    const Path segment = segment_file(opened(), end_).path();
    append(text);
    disk_.reset();
    fs::resize_file(segment, kSegmentBytes);  // As it is if a spare was ready.
    reopen();
    EXPECT_EQ(fs::file_size(segment), 8 + text.size());
  }
  EXPECT_THAT(reopen(), ElementsAre("one", "two", "six"));
  EXPECT_EQ(troubles_, 0);
}

TEST_F(FileDiskTest, AWriteThatWasTornBeforeItWasSyncedIsNoDamage) {
  const MasterId id = disk_->id();
  append("one");
  reopen();
  const Path manifest = folder_ / kManifestFile;
  fs::copy(manifest, folder_ / "before");
  append("two");
  append("old");
  disk_.reset();
  fs::rename(folder_ / "before", manifest);
  flip_byte("log-3", 8);

  EXPECT_THAT(reopen(), ElementsAre("one"));
  append("new");
  EXPECT_THAT(reopen(), ElementsAre("one", "new"));
  EXPECT_EQ(disk_->id(), id);
  EXPECT_EQ(troubles_, 0);
}

TEST_F(FileDiskTest, ADiskThatHasLostAnythingThatItSyncedIsAnEmptyOneWithANewId) {
  const std::map<std::string, std::function<void()>> damages{
      {"an early record", [&] { flip_byte("log-0", 8); }},
      {"a record's size", [&] { flip_byte("log-6", 0); }},
      {"the last record", [&] { flip_byte("log-6", 13 + 8); }},
      {"the log's end", [&] { fs::resize_file(folder_ / "log-6", 13); }},
      {"the first segment", [&] { fs::remove(folder_ / "log-0"); }},
      {"the last segment", [&] { fs::remove(folder_ / "log-6"); }},
      {"a snapshot's byte", [&] { flip_byte("snapshot-7", 9); }},
      {"a snapshot", [&] { fs::remove(folder_ / "snapshot-7"); }},
      {"the manifest", [&] { fs::remove(folder_ / kManifestFile); }},
      {"the label", [&] { flip_byte("label", 9); }},
  };
  for (const auto& [what, damage] : damages) {
    SCOPED_TRACE(what);
    const MasterId id = disk_->id();
    ASSERT_TRUE(save({"state"}));
    append("one");
    append("two");
    reopen();
    append("three");
    append("four");
    disk_.reset();
    ASSERT_EQ(troubles_, 0);
    damage();

    EXPECT_THAT(reopen(), ElementsAre());
    EXPECT_THAT(disk_->groups_with_snapshots(), ElementsAre());
    EXPECT_NE(disk_->id(), id);
    EXPECT_EQ(troubles_.exchange(0), 1);
  }
}

TEST_F(FileDiskTest, ALogThatFailsOnlyAtItsSecondReadingIsNotBelieved) {
  append("one");
  append("two");
  disk_.reset();
  disk_ = *open("m0");
  flip_byte("log-0", 11 + 8);
  EXPECT_DEATH(disk_->read_log([](Position, ByteSpan) {}), "log_end");
}

TEST_F(FileDiskTest, RecycledSegmentsShowNoneOfTheirOldRecords) {
  constexpr int kRecords = 45;
  const auto record = [](int number) { return std::string(kMiB, static_cast<char>(number)); };
  for (int number = 1; number <= kRecords; ++number) {
    disk_->trim(end_);
    append(record(number));
    ASSERT_TRUE(syncs());
  }
  ASSERT_TRUE(eventually([&] { return list_numbered(opened(), "log-").size() == 1; }));
  const Texts log = reopen();
  EXPECT_EQ(end_, kRecords * kMiB);
  ASSERT_FALSE(log.empty());
  EXPECT_TRUE(log.back() == record(kRecords));
  EXPECT_EQ(troubles_, 0);
}

TEST_F(FileDiskTest, ABusyLogSoonWritesToASegmentThatNeedNotGrow) {
  Texts texts;
  const auto append_one = [&](size_t size) {
    append(texts.emplace_back(size, static_cast<char>(texts.size())));
    return syncs();
  };
  ASSERT_TRUE(append_one(kSegmentBytes / 16));
  ASSERT_TRUE(eventually([&] {
    return append_one(1) &&
           fs::file_size(segment_file(opened(), list_segments(opened()).back()).path()) ==
               kSegmentBytes;
  }));
  EXPECT_TRUE(reopen() == texts);
}

TEST_F(FileDiskTest, NothingGoesIntoAFolderThatHasTakenItsName) {
  const Path under = folder_.string() + ".under";
  fs::rename(folder_, under);
  fs::create_directory(folder_);
  append("one");
  EXPECT_TRUE(syncs());
  EXPECT_TRUE(save({"new"}));
  EXPECT_TRUE(fs::is_empty(folder_));

  fs::remove_all(folder_);
  fs::rename(under, folder_);
  EXPECT_THAT(reopen(), ElementsAre("one"));
  EXPECT_EQ(read_snapshot(), Texts{"new"});
}

TEST_F(FileDiskTest, TheLogGoesOnInAFolderThatHasBeenDeleted) {
  append("one");
  ASSERT_TRUE(syncs());
  for (std::error_code met_a_new_spare; fs::exists(folder_);) {
    fs::remove_all(folder_, met_a_new_spare);
  }
  append(std::string(kSegmentBytes, 'x'));
  EXPECT_TRUE(syncs());
}

TEST_F(FileDiskTest, AFullDiskHoldsWritesUpAndLosesNone) {
  ASSERT_TRUE(save({"old"}));
  const std::string large(2 * kMiB, 'x');
  {
    const FileSizeLimit full(kMiB);
    append(large);
    ASSERT_TRUE(eventually([&] { return troubles_ > 0; }));
    EXPECT_EQ(disk_->durable(), 0);
    EXPECT_FALSE(save({large}));
  }
  ASSERT_TRUE(syncs());
  EXPECT_TRUE(reopen() == Texts{large});
  EXPECT_EQ(read_snapshot(), Texts{"old"});
}

TEST_F(FileDiskTest, ARecordIsNotDurableUntilTheManifestHasIt) {
  const Path manifest = folder_ / kManifestFile;
  const int file = ::open(manifest.c_str(), O_RDONLY);
  const auto log = log_with_manifest(file);

  log->append(Bytes(3));
  ASSERT_TRUE(eventually([&] { return troubles_ > 0; }));
  EXPECT_EQ(log->durable(), 0);

  ASSERT_EQ(dup2(open_for_writing(opened() / kManifestFile)->get(), file), file);
  EXPECT_TRUE(eventually([&] { return log->durable() == 3; }));
}

TEST_F(FileDiskTest, ASyncOfTheManifestThatFailsIsRepeated) {
  const auto log = log_with_manifest(::open("/dev/null", O_WRONLY));  // It takes no sync.
  log->append(Bytes(3));
  EXPECT_TRUE(eventually([&] { return troubles_ >= 3; }));
}

TEST_F(FileDiskTest, ADraftThatWasLeftBehindIsNotUsedAgain) {
  std::ofstream(folder_ / "failed") << "a write to this has failed";
  fs::create_hard_link(folder_ / "failed", folder_ / "small-new");
  ASSERT_TRUE(replace_file(opened() / "small", as_bytes("content")));
  EXPECT_FALSE(fs::equivalent(folder_ / "small", folder_ / "failed"));
}

TEST_F(FileDiskTest, TheNameOfANewFolderIsSyncedBeforeAnythingIsPutInIt) {
  disk_.reset();
  EXPECT_EXIT(
      {
        fail_every_call_of(SYS_fsync);
        const auto disk = FileDisk::open(folder_ / "above" / "data", "m0", {});
        std::fputs(disk.error().message.c_str(), stderr);
        _exit(0);
      },
      testing::ExitedWithCode(0), "cannot sync the folder .*poolkv-disk-[0-9]+: ");
}

TEST_F(FileDiskTest, ASnapshotThatIsDamagedOrCutAnywhereIsNotBelieved) {
  const Texts chunks{"header", "state"};
  ASSERT_TRUE(save(chunks));
  EXPECT_THAT(disk_->groups_with_snapshots(), ElementsAre(kGroup));
  const auto size = static_cast<std::streamoff>(fs::file_size(folder_ / "snapshot-7"));
  for (std::streamoff offset = 0; offset < size; ++offset) {
    flip_byte("snapshot-7", offset);
    EXPECT_EQ(read_snapshot(), std::nullopt) << offset;
    flip_byte("snapshot-7", offset);
  }
  EXPECT_EQ(read_snapshot(), chunks);
  for (std::streamoff kept = size - 1; kept >= 0; --kept) {
    fs::resize_file(folder_ / "snapshot-7", kept);
    EXPECT_EQ(read_snapshot(), std::nullopt) << kept;
  }
}

TEST_F(FileDiskTest, ALabelThatCannotBeOpenedIsNotTakenForDamaged) {
  ASSERT_TRUE(save({"kept"}));
  disk_.reset();
  // As with a file of another user, which a test that runs as root could open.
  fs::rename(folder_ / "label", folder_ / "real");
  fs::create_symlink("label", folder_ / "label");
  const auto refused = open("m0");
  ASSERT_FALSE(refused);
  EXPECT_THAT(refused.error().message, HasSubstr("cannot open"));
  fs::rename(folder_ / "real", folder_ / "label");
  reopen();
  EXPECT_EQ(read_snapshot(), Texts{"kept"});
}

TEST_F(FileDiskTest, AReadThatFailsIsNotTakenForDamage) {
  ASSERT_TRUE(save({"kept"}));
  append("record");
  ASSERT_TRUE(syncs());
  for (const uint32_t system_call : {SYS_pread64, SYS_getdents64}) {
    disk_.reset();
    EXPECT_EXIT(
        {
          fail_every_call_of(system_call);
          std::ignore = open("m0");
        },
        testing::ExitedWithCode(1), "cannot read .*: Input/output error");
    EXPECT_THAT(reopen(), ElementsAre("record"));
    EXPECT_EQ(read_snapshot(), Texts{"kept"});
  }
}

TEST_F(FileDiskTest, AnUnreadableSegmentStopsAMasterOnlyIfItsRecordsAreNeeded) {
  append("record");
  ASSERT_TRUE(syncs());
  disk_.reset();
  fs::create_directory(folder_ / "log-1000");  // It can be opened, but not read.
  EXPECT_THAT(reopen(), ElementsAre("record"));
  disk_.reset();
  fs::rename(folder_ / "log-0", folder_ / "real");
  fs::rename(folder_ / "log-1000", folder_ / "log-0");
  EXPECT_EXIT(std::ignore = open("m0"), testing::ExitedWithCode(1), "cannot read .*log-0");
}

TEST_F(FileDiskTest, AFolderBelongsToOneProcessAndOneMaster) {
  EXPECT_THAT(open("m0").error().message, HasSubstr("another process"));
  disk_.reset();
  EXPECT_THAT(open("m1").error().message, HasSubstr("belongs to the master 'm0'"));
}

class LabelTest : public FileDiskTest {
 protected:
  uint32_t version() const {
    return decode<Label>(RecordReader(opened() / kLabelFile).next(0).value()).value().version;
  }

  const std::string in_format_11_{as_text(encode_marked(1, Format::k11))};
};

TEST_F(LabelTest, IsRaisedByTheFirstAppendOfALaterFormat) {
  append("of format 10");
  ASSERT_TRUE(syncs());
  EXPECT_EQ(version(), 7);
  append(in_format_11_);
  ASSERT_TRUE(syncs());
  EXPECT_EQ(version(), 11);
  EXPECT_THAT(reopen(), ElementsAre("of format 10", in_format_11_));
}

TEST_F(LabelTest, IsRaisedByTheFirstSnapshotOfALaterFormat) {
  ASSERT_TRUE(save({"of format 10"}));
  EXPECT_EQ(version(), 7);
  ASSERT_TRUE(save({in_format_11_}));
  EXPECT_EQ(version(), 11);
}

TEST_F(LabelTest, NothingOfALaterFormatIsWrittenWhileItCannotBeRaised) {
  fs::create_directory(folder_ / "label-new");
  append(in_format_11_);
  ASSERT_TRUE(eventually([&] { return troubles_ > 0; }));
  EXPECT_FALSE(save({in_format_11_}));

  EXPECT_THAT(reopen(), ElementsAre());
  EXPECT_TRUE(disk_->groups_with_snapshots().empty());
  EXPECT_EQ(version(), 7);
}

TEST_F(FileDiskTest, AnotherFormatIsRefusedWithBothVersionsAndLeftAsItIs) {
  ASSERT_TRUE(save({"kept"}));
  disk_.reset();
  fs::copy(folder_ / "label", folder_ / "own");
  ASSERT_TRUE(replace_file(opened() / "label", encode(uint32_t{99})));

  EXPECT_THAT(open("m0").error().message,
              testing::ContainsRegex("has format 99, .* only format [0-9]+"));

  fs::rename(folder_ / "own", folder_ / "label");
  reopen();
  EXPECT_EQ(read_snapshot(), Texts{"kept"});
}

}  // namespace
}  // namespace poolkv::consensus
