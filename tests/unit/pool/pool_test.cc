#include "pool/pool.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <barrier>
#include <map>
#include <thread>

#include "base/random.h"
#include "pool/mailboxes.h"
#include "pool/read_lease.h"

namespace poolkv::pool {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr uint64_t kPoolBytes = 8 * kMiB;
constexpr uint32_t kSlots = slot_limit(kPoolBytes);
constexpr GroupId kShard{1};
constexpr WorkerId kWorker{1};
constexpr Digest kKey{1, 2};
constexpr SlotId kSlot{7};

// The owner's side, and one worker's through mappings of its own.
class PoolTest : public testing::Test {
 protected:
  PoolTest() {
    pool_->add_worker(kWorker, std::make_shared<LeaseTable>(std::move(table_.mapping), kSlots));
    pool_->set_serving_lease(kShard, Epoch{1}, Time::max());
  }

  std::optional<IndexEntry> claim(const Digest& key = kKey) {
    return claim_published(index_, leases_, key, kShard, pool_->annex(),
                           protocol::kDefaultNamespace);
  }

  std::unique_ptr<Pool> pool_ = *Pool::create(kPoolBytes);
  SharedMemory table_ = *share_memory("test", LeaseTable::bytes_for(kSlots), Writers::kAnyone);
  Index index_{*Mapping::of(pool_->index_file(), Index::bytes_for(kSlots), Access::kReadOnly),
               kSlots};
  LeaseTable leases_{*Mapping::of(table_.file, LeaseTable::bytes_for(kSlots), Access::kReadWrite),
                     kSlots};
};

bool is_mapped(const std::byte* page) {
  const Fd pagemap(open("/proc/self/pagemap", O_RDONLY | O_CLOEXEC));
  uint64_t entry = 0;
  const uint64_t offset = reinterpret_cast<uintptr_t>(page) / getpagesize() * sizeof entry;
  return pread(pagemap.get(), &entry, sizeof entry, static_cast<off_t>(offset)) > 0 &&
         entry >> 63 == 1;
}

TEST(MapAhead, MapsEveryPageWhereverTheMappingStarts) {
  constexpr size_t kBytes = 4 * kFaultAroundBytes;
  const size_t page = getpagesize();
  const SharedMemory memory = *share_memory("test", kBytes, Writers::kAnyone);
  std::ranges::fill(memory.mapping.bytes(), std::byte{1});
  for (size_t start = 0; start < kFaultAroundBytes; start += page) {
    const Mapping again = *Mapping::of(memory.file, kBytes, Access::kReadWrite);
    ASSERT_EQ(mprotect(again.bytes().data(), start, PROT_NONE), 0);
    map_ahead(again.bytes().subspan(start));
    for (size_t offset = start; offset < kBytes; offset += page) {
      ASSERT_TRUE(is_mapped(&again.bytes()[offset])) << offset << " from " << start;
    }
  }
}

TEST_F(PoolTest, AnEmptyValueHasAnAddressThatMemmoveTakes) {
  const ByteSpan bytes = pool_->bytes({.offset = kPageBytes, .size = 0});
  EXPECT_TRUE(bytes.empty());
  EXPECT_NE(bytes.data(), nullptr);
}

TEST_F(PoolTest, OnlyAWriteLeaseOutlastsItsWorker) {
  constexpr SlotId kViewed{3};
  leases_.claim(kViewed);
  leases_.open_view(kViewed);
  leases_.open_write(kSlot);
  leases_.close_write(kSlot);
  EXPECT_FALSE(leases_.keep_only_writes({}));

  leases_.open_write(kSlot);
  leases_.close();
  EXPECT_TRUE(pool_->is_leased(kSlot));
  EXPECT_TRUE(leases_.keep_only_writes({}));
  EXPECT_TRUE(pool_->is_leased(kSlot));
  EXPECT_FALSE(pool_->is_leased(kViewed));
}

TEST_F(PoolTest, AnyRoomOfAWorkerThatTakesNoWriteLeasesOutlastsIt) {
  ASSERT_TRUE(leases_.arrive());
  EXPECT_TRUE(leases_.keep_only_writes(std::array{kSlot}));
  EXPECT_TRUE(pool_->is_leased(kSlot));
}

TEST_F(PoolTest, ARoomThatIsKnownToBeCopiedDoesNot) {
  leases_.promise_write_leases();
  ASSERT_TRUE(leases_.arrive());
  EXPECT_FALSE(leases_.keep_only_writes(std::array{kSlot}));
}

TEST_F(PoolTest, AKeptPoolGrowsIntoAnotherSegmentAndLeavesFormerViewsAlone) {
  const Extent last{kPoolBytes - 1, 1};
  pool_->bytes(last)[0] = std::byte{7};
  KeptSegments kept;
  kept.files.push_back(pool_->segments()[0].file.duplicate());
  const auto larger = Pool::create(kSegmentBytes + kMiB, HugePages::kIfOffered, std::move(kept));
  ASSERT_TRUE(larger);
  EXPECT_EQ(std::exchange((*larger)->bytes(last)[0], std::byte{8}), std::byte{7});
  EXPECT_EQ(pool_->bytes(last)[0], std::byte{7});
  EXPECT_FALSE(std::ranges::any_of((*larger)->segments(), has_lost_pages));
  EXPECT_FALSE(leases_.holds(SlotId{slot_limit(kSegmentBytes) - 1}));
}

TEST_F(PoolTest, OnlyACopiedValueShowsAsOne) {
  for (const bool was_in_place : {false, true}) {
    pool_->publish({.key = kKey, .slot = kSlot, .epoch = Epoch{1}, .was_in_place = was_in_place});
    EXPECT_EQ(index_.shows_as_copied(kSlot), !was_in_place);
  }
}

TEST_F(PoolTest, AnOlderClientAloneIsKeptFromHits) {
  // Where releases 0.1 and 0.2 look.
  const Mapping index =
      *Mapping::of(pool_->index_file(), Index::bytes_for(kSlots), Access::kReadOnly);
  const auto& of_lease = *index.at<std::atomic<Epoch>>(uint64_t{raw(kShard)} * 16);
  const auto& of_entry = *index.at<std::atomic<Epoch>>(kMiB + uint64_t{raw(kSlot)} * 64 + 36);
  pool_->publish({.key = kKey, .slot = kSlot, .epoch = Epoch{1}});
  pool_->set_serving_lease(kShard, Epoch{1}, Time::max());
  EXPECT_NE(of_lease.load(), Epoch{});
  EXPECT_EQ(of_entry.load(), Epoch{1});
  EXPECT_NE(of_lease.load(), of_entry.load());
  EXPECT_TRUE(claim());
}

TEST_F(PoolTest, ALeaseOutlastsItsEntry) {
  pool_->publish({kKey, kSlot, {4096, 100}, Epoch{1}});
  ASSERT_EQ(claim().value().extent.offset, 4096);
  EXPECT_TRUE(leases_.open_view(kSlot));
  pool_->unpublish(kKey);
  EXPECT_FALSE(claim());
  EXPECT_TRUE(pool_->is_leased(kSlot));
  EXPECT_TRUE(leases_.close_view(kSlot));
  EXPECT_FALSE(pool_->is_leased(kSlot));
}

TEST_F(PoolTest, ALoanIsALeaseUntilTheWorkerIsRemoved) {
  pool_->lend(kWorker, kSlot, {});
  pool_->lend(kWorker, kSlot, {});
  EXPECT_TRUE(leases_.open_view(kSlot));
  EXPECT_TRUE(leases_.close_view(kSlot));
  EXPECT_TRUE(pool_->is_leased(kSlot));
  pool_->remove_worker(kWorker);
  EXPECT_FALSE(pool_->is_leased(kSlot));
}

TEST_F(PoolTest, NothingIsServedAfterTheDeadlineOrFromAnOldEpoch) {
  pool_->publish({kKey, kSlot, {}, Epoch{1}});
  pool_->set_serving_lease(kShard, Epoch{1}, Clock::now());
  EXPECT_FALSE(claim());
  pool_->set_serving_lease(kShard, Epoch{2}, Time::max());
  EXPECT_FALSE(claim());
  EXPECT_FALSE(pool_->is_leased(kSlot));
  pool_->publish({kKey, kSlot, {}, Epoch{2}});
  EXPECT_TRUE(claim());
}

TEST_F(PoolTest, AnEntryThatCameBackIsNotTheOneThatWasSeen) {
  pool_->publish({kKey, kSlot, {}, Epoch{1}});
  const IndexRead read = index_.find(kKey).value();
  pool_->publish({kKey, kSlot, {}, Epoch{1}});
  EXPECT_FALSE(index_.still_shows(read));
}

TEST_F(PoolTest, CollidingKeysComeAndGoAsInAMap) {
  Random random(1);
  std::map<Digest, SlotId> model;
  for (int step = 0; step < 100'000; ++step) {
    const uint32_t number = random.below(100);
    const Digest key{number, number % 4};
    const auto found = index_.find(key);
    ASSERT_EQ(found.has_value(), model.contains(key));
    ASSERT_TRUE(!found || found->entry.slot == model[key]);
    if (random.below(2) == 0) {
      model[key] = SlotId(2 * number + random.below(2));
      pool_->publish({key, model[key], {}, Epoch{1}});
    } else {
      model.erase(key);
      pool_->unpublish(key);
    }
  }
}

TEST_F(PoolTest, DigestsThatAreChosenToCollideCannotMakeAChainLong) {
  for (uint32_t number = 0; number < 1000; ++number) {
    pool_->publish({{number, 0}, SlotId{number}, {}, Epoch{1}});
  }
  for (uint32_t number = 0; number < 1000; ++number) {
    ASSERT_EQ(index_.find({number, 0}).has_value(), number < 64) << number;
    pool_->unpublish({number, 0});
  }
}

TEST_F(PoolTest, HitsAreCollectedOnceAndNonsenseIsDropped) {
  leases_.record_hit(kSlot);
  leases_.record_hit(SlotId{kSlots});
  std::vector<SlotId> hits;
  pool_->collect_hits(hits);
  pool_->collect_hits(hits);
  EXPECT_THAT(hits, ElementsAre(kSlot));
}

TEST_F(PoolTest, TheIndexCannotBeWrittenThroughItsFile) {
  const int file = pool_->index_file().get();
  EXPECT_EQ(mmap(nullptr, 4096, PROT_WRITE, MAP_SHARED, file, 0), MAP_FAILED);
  EXPECT_NE(pwrite(file, "x", 1, 0), 1);
  EXPECT_NE(fallocate(file, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, 4096), 0);
  const Mapping readable = *Mapping::of(pool_->index_file(), 4096, Access::kReadOnly);
  EXPECT_NE(mprotect(readable.bytes().data(), 4096, PROT_READ | PROT_WRITE), 0);
}

TEST_F(PoolTest, NoFileCanBeResizedOrSealedFurther) {
  for (const int file :
       {pool_->index_file().get(), pool_->segments()[0].file.get(), table_.file.get()}) {
    EXPECT_NE(ftruncate(file, 0), 0);
    EXPECT_NE(ftruncate(file, kGiB), 0);
    EXPECT_NE(fcntl(file, F_ADD_SEALS, F_SEAL_FUTURE_WRITE), 0);
  }
}

TEST(Pool, IsBackedInFullWithOrWithoutHugePages) {
  for (const HugePages huge : {HugePages::kIfOffered, HugePages::kNever}) {
    const auto pool = *Pool::create(67 * kMiB + 1, huge);
    struct stat status {};
    ASSERT_EQ(fstat(pool->segments()[0].file.get(), &status), 0);
    EXPECT_GE(status.st_blocks * 512, pool->size());
  }
}

TEST(Pool, SaysWhenThereIsTooLittleMemory) {
  const auto pool = Pool::create(8192 * kGiB);
  ASSERT_FALSE(pool);
  EXPECT_THAT(pool.error().message, HasSubstr("give a smaller --pool"));
}

// A worker may name one mailbox in two requests, which two of the owner's threads then answer.
TEST(Mailboxes, TwoRepliesAtOnceLeaveOneOfThemWhole) {
  constexpr int kRounds = 2000;
  auto memory = share_memory("mailboxes", Mailboxes::bytes(1), Writers::kAnyone);
  Mailboxes mailboxes(std::move(memory->mapping));
  const std::array texts{std::string(16 * kKiB, 'a'), std::string(16 * kKiB, 'b')};
  int torn = 0;
  std::barrier round(2, [&]() noexcept {
    const auto reply = mailboxes.read(0, kNewestFormat);
    torn += reply && std::ranges::count(texts, std::get<protocol::Located>(*reply).owners[0]) == 1
                ? 0
                : 1;
  });
  const auto answer = [&](const std::string& text) {
    for (int turn = 0; turn < kRounds; ++turn) {
      mailboxes.deliver(protocol::Located{.owners = {text}}, kNewestFormat);
      round.arrive_and_wait();
    }
  };
  std::thread other(answer, texts[0]);
  answer(texts[1]);
  other.join();
  EXPECT_EQ(torn, 0);
}

}  // namespace
}  // namespace poolkv::pool
