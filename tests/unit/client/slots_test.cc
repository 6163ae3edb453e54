// Which bytes of the pool a worker can write to, and when.
#include <fcntl.h>

#include <fstream>

#include "client/attach/attachment.h"
#include "client/write/writable_rooms.h"
#include "unit/client/fixture.h"

namespace poolkv::test {
namespace {

using enum ErrorCode;
using testing::Each;

constexpr ReserveOptions kInPlace{.in_place = true};

class Slots : public WithOwner {
 protected:
  // The owner's own mapping, which is in this process too, does not count.
  size_t writable_bytes_of_pool() {
    std::ifstream maps("/proc/self/maps");
    size_t bytes = 0;
    for (std::string line; std::getline(maps, line);) {
      if (line.find("poolkv-pool") != line.npos && line.find("rw-s") != line.npos) {
        size_t dash = 0;
        const size_t start = std::stoull(line, &dash, 16);
        bytes += std::stoull(line.substr(dash + 1), nullptr, 16) - start;
      }
    }
    return bytes - LoneOwner::Options().pool_bytes;
  }

  Slot filled_in_place(Client& client, Key key) {
    Slot slot = *client.reserve(key, value_.size(), kInPlace, kPatience);
    copy_bytes(value_, slot.buffer().data());
    return slot;
  }

  // By now the owner has read all that this client has sent.
  size_t reserved_after_a_call() {
    EXPECT_THAT(client_.delete_("none", kPatience), IsOk());
    return owner_->reserved();
  }
};

TEST_F(Slots, ACopyIntoThePoolCanWriteToItsOwnRoomsAlone) {
  std::vector<Slot> slots;
  for (size_t i = 0; i < 20; ++i) {
    if (i < 3) {  // The rest make one run, with a whole huge page in it.
      ASSERT_THAT(client_.put("neighbour" + std::to_string(i), value_, {}, kPatience), IsOk());
    }
    slots.push_back(*client_.reserve("key", kBlock, kPatience));
  }
  ASSERT_THAT(client_.put("last neighbour", value_, {}, kPatience), IsOk());
  {
    client::WritableRooms rooms;
    ASSERT_TRUE(std::ranges::all_of(slots, [&](const Slot& slot) { return rooms.add(slot); }));
    ASSERT_THAT(rooms.map(), IsOk());
    EXPECT_EQ(writable_bytes_of_pool(), slots.size() * kBlock);
    EXPECT_EQ(rooms.of(slots[2]).data() + 17 * kBlock, rooms.of(slots[19]).data());
  }
  EXPECT_EQ(writable_bytes_of_pool(), 0);
}

TEST_F(Slots, AWindowMayHaveMoreRunsThanOneMapping) {
  Chain chain("block", 80, 5000);
  chain.blocks[0] = chain.blocks[33] = chain.blocks[79] = {};
  ASSERT_THAT(client_.put_many(chain.keys, chain.blocks, {}, kPatience), Each(IsOk()));
  for (size_t i = 0; i < chain.keys.size(); ++i) {
    EXPECT_TRUE(holds(client_.get(chain.keys[i]), chain.blocks[i])) << i;
  }
}

TEST_F(Slots, OneInPlaceIsItsRoomUntilItsCommit) {
  Slot slot = filled_in_place(client_, "key");
  EXPECT_EQ(writable_bytes_of_pool(), getpagesize());
  ASSERT_THAT(slot.commit({}, kPatience), IsOk());
  EXPECT_EQ(writable_bytes_of_pool(), 0);
  EXPECT_TRUE(slot.buffer().empty());
  EXPECT_TRUE(holds(client_.get("key"), value_));

  EXPECT_THAT(client_.reserve("key", 10, kInPlace, kPatience), IsOk());
  EXPECT_EQ(writable_bytes_of_pool(), 0);
  EXPECT_EQ(reserved_after_a_call(), 0);
  EXPECT_TRUE(holds(client_.get("key"), value_));
}

bool has_its_page(const std::byte* address) {
  uint64_t entry = 0;
  const uintptr_t page = reinterpret_cast<uintptr_t>(address) / getpagesize();
  const Fd file(open("/proc/self/pagemap", O_RDONLY | O_CLOEXEC));
  EXPECT_EQ(pread(file.get(), &entry, sizeof entry, static_cast<off_t>(page * sizeof entry)),
            sizeof entry);
  return entry >> 63 != 0;
}

TEST_F(Slots, RoomsAreMappedAheadOnlyWhileThereIsTime) {
  client::Deadline passed(0s);
  std::vector<Slot> slots;
  while (slots.size() * kBlock < 2 * client::kCopyStepBytes) {
    slots.push_back(*client::Attachment::with_buffer(*client_.reserve("key", kBlock, kPatience),
                                                     kInPlace, passed));
  }
  EXPECT_TRUE(has_its_page(&slots.front().buffer().back()));
  EXPECT_FALSE(has_its_page(&slots.back().buffer().back()));
}

TEST_F(Slots, BothKindsAreCommittedTogether) {
  Chain chain("block", 9, 5000);
  chain.blocks[4] = {};
  std::vector<Slot> slots;
  for (size_t i = 0; i < chain.keys.size(); ++i) {
    slots.push_back(*client_.reserve(chain.keys[i], chain.blocks[i].size(),
                                     {.in_place = i % 3 != 0}, kPatience));
    copy_bytes(chain.blocks[i], slots[i].buffer().data());
  }
  ASSERT_THAT(client_.commit_many(slots, {}, kPatience), Each(IsOk()));
  for (size_t i = 0; i < chain.keys.size(); ++i) {
    EXPECT_TRUE(holds(client_.get(chain.keys[i]), chain.blocks[i])) << i;
  }
}

TEST_F(Slots, AKeptBufferLeavesThePoolWithItsBytes) {
  Slot slot = filled_in_place(client_, "key");
  slot.keep_after_commit();
  ASSERT_THAT(slot.commit({}, kPatience), IsOk());
  EXPECT_TRUE(std::ranges::equal(slot.buffer(), value_));
  std::ranges::fill(slot.buffer(), std::byte{0});
  EXPECT_TRUE(holds(client_.get("key"), value_));
}

TEST_F(Slots, AKeptBufferWhoseTurnNeverCameHoldsItsRoom) {
  std::vector<Slot> slots;
  slots.push_back(filled_in_place(client_, "first"));
  slots.push_back(filled_in_place(client_, "late"));
  slots.back().keep_after_commit();
  EXPECT_EQ(code_of(client_.commit_many(slots, {}, 0s).back()), kRefused);
  EXPECT_EQ(reserved_after_a_call(), 1);
  EXPECT_TRUE(std::ranges::equal(slots.back().buffer(), value_));
  slots.clear();
  EXPECT_TRUE(eventually([&] { return owner_->reserved() == 0; }));
  EXPECT_EQ(writable_bytes_of_pool(), 0);
}

TEST_F(Slots, OneInPlaceHoldsItsRoomAfterItsClientHasClosed) {
  std::optional<Client> writer = *Client::connect(socket_, kPatience);
  std::optional<Slot> slot = filled_in_place(*writer, "key");
  const Slot copied = *writer->reserve("other", 1, kPatience);
  writer.reset();

  ASSERT_TRUE(eventually([&] { return owner_->reserved() == 0; }));
  EXPECT_EQ(owner_->leased(), 1);
  ASSERT_THAT(client_.put("later", value_, {}, kPatience), IsOk());
  std::ranges::fill(slot->buffer(), std::byte{0});
  EXPECT_TRUE(holds(client_.get("later"), value_));

  EXPECT_THAT(slot->commit(), FailsWith(kRefused, "closed"));
  EXPECT_TRUE(eventually([&] { return owner_->leased() == 0; }));
}

}  // namespace
}  // namespace poolkv::test
