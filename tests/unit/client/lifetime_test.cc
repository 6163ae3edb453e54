// Views and slots through restarts, closes and forks.
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <future>

#include "unit/client/fixture.h"

namespace poolkv::test {
namespace {

using enum ErrorCode;
using Lifetime = WithOwner;

size_t mappings_of(const std::string& name) {
  std::ifstream maps("/proc/self/maps");
  size_t count = 0;
  for (std::string line; std::getline(maps, line);) {
    count += line.find("memfd:" + name) != std::string::npos ? 1 : 0;
  }
  return count;
}

TEST_F(Lifetime, AViewIsReadOnly) {
  ASSERT_THAT(client_.put("key", value_), IsOk());
  const View view = **client_.get("key");
  const Fd source(open("/dev/zero", O_RDONLY));
  EXPECT_EQ(read(source.get(), const_cast<std::byte*>(view.bytes().data()), 1), -1);
}

TEST_F(Lifetime, AViewOutlivesItsValueAndItsClient) {
  std::optional<Client> other = *Client::connect(socket_);
  ASSERT_THAT(other->put("key", value_), IsOk());
  auto view = other->get("key");
  other.reset();
  for (int i = 0; i < 200; ++i) {
    ASSERT_THAT(client_.put("key", pattern(1000, 2 + i)), IsOk());
  }
  EXPECT_TRUE(holds(view, value_));
  EXPECT_EQ(owner_->facts().workers, 2) << "a closed socket is not death";
  view->reset();
  EXPECT_TRUE(eventually([&] { return owner_->facts().workers == 1; }));
}

TEST_F(Lifetime, ASlotKeepsItsBufferAndNoRoomAfterItsClientCloses) {
  std::optional<Slot> slot = *Client::connect(socket_)->reserve("key", value_.size());
  ASSERT_TRUE(eventually([&] { return owner_->reserved() == 0; }));
  EXPECT_EQ(owner_->leased(), 0);
  ASSERT_THAT(client_.put("other", value_), IsOk());  // It gets the same room.
  std::ranges::fill(slot->buffer(), std::byte{1});
  EXPECT_THAT(slot->commit(), FailsWith(kRefused, "closed"));
  EXPECT_TRUE(holds(client_.get("other"), value_));
}

TEST_F(Lifetime, CallsCarryOnWithTheNextOwner) {
  ASSERT_THAT(client_.put("old", value_), IsOk());
  const auto view = client_.get("old");
  Slot slot = *client_.reserve("slot", 10);
  Slot committed = *client_.reserve("slot", 10);
  owner_->stall();
  const size_t before = owner_->requests();
  auto get = std::async([&] { return client_.get("absent", kPatience); });
  auto put = std::async([&] { return client_.put("new", value_, {}, kPatience); });
  auto commit = std::async([&] { return committed.commit({}, kPatience); });
  ASSERT_TRUE(eventually([&] { return owner_->requests() == before + 3; }));

  owner_.reset();
  EXPECT_THAT(commit.get(), FailsWith(kOutcomeUnknown, "lost"));
  // Hits end a moment after the calls. The serving lease keeps those in between right.
  ASSERT_TRUE(eventually([&] { return !client_.get_if_local("old"); }));
  EXPECT_THAT(client_.get("old", 20ms), FailsWith(kRetry, "gone"));
  EXPECT_THAT(client_.put("old", {}, {}, 20ms), FailsWith(kRefused, "gone"));

  owner_.emplace(socket_);
  EXPECT_THAT(get.get(), IsOk());
  EXPECT_THAT(put.get(), IsOk());
  EXPECT_TRUE(holds(client_.get("new"), value_));
  EXPECT_TRUE(holds(view, value_));
  EXPECT_THAT(slot.commit(), FailsWith(kRefused, "reserve it again"));
}

TEST_F(Lifetime, AnOwnersDeathEndsTheWaitForANamespace) {
  const size_t before = owner_->requests();
  auto tenant = std::async(
      [&] { return Client::connect(socket_, {.namespace_name = "unanswered"}, kPatience); });
  ASSERT_TRUE(eventually([&] { return owner_->requests() > before; }));
  owner_.reset();
  EXPECT_THAT(tenant.get(), FailsWith(kRetry, "lost"));
}

TEST_F(Lifetime, OfADeadOwnersPoolOnlyLeasedSegmentsStayMapped) {
  owner_.emplace(socket_, LoneOwner::Options{.pool_bytes = pool::kSegmentBytes + 2 * kMiB});
  ASSERT_THAT(client_.put("key", value_, {}, kPatience), IsOk());
  auto view = client_.get("key");
  owner_.reset();
  EXPECT_TRUE(eventually([] { return mappings_of("poolkv-pool") == 1; }));  // Of two.
  EXPECT_TRUE(holds(view, value_));
  view->reset();
  EXPECT_TRUE(eventually([] { return mappings_of("poolkv") == 0; }));
}

TEST_F(Lifetime, AForkedChildLeavesItsParentsLeasesAlone) {
  ASSERT_THAT(client_.put("key", value_), IsOk());
  auto view = client_.get("key");
  std::optional<Slot> slot = *client_.reserve("slot", 10);
  Process child([&] {
    const bool refused = code_of(client_.get("key")) == kInvalidArgument &&
                         code_of(client_.put("key", {})) == kInvalidArgument &&
                         code_of(slot->commit()) == kInvalidArgument;
    view->reset();
    slot.reset();
    { const Client last = std::move(client_); }
    return refused && mappings_of("poolkv") == 0 ? 0 : 1;
  });
  EXPECT_EQ(child.wait(), 0);
  EXPECT_EQ(owner_->leased(), 1);
  EXPECT_THAT(slot->commit(), IsOk());
}

TEST_F(Lifetime, InAForkedChildNothingElseGetsTheAddressesOfThePool) {
  ASSERT_THAT(client_.put("key", value_), IsOk());
  const View view = **client_.get("key");
  const Slot slot = *client_.reserve("slot", 10);
  const auto is_fenced = [](const std::byte* address) {
    auto* page =
        const_cast<std::byte*>(address) - reinterpret_cast<uintptr_t>(address) % getpagesize();
    const bool is_taken =
        mmap(page, 1, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED_NOREPLACE, -1, 0) ==
        MAP_FAILED;
    const Fd file(memfd_create("sink", 0));
    return is_taken && write(file.get(), address, 1) == -1;
  };
  const auto check = [&] {
    return is_fenced(view.bytes().data()) && is_fenced(slot.buffer().data());
  };
  Process child(
      [&] { return check() && Process([&] { return check() ? 0 : 1; }).wait() == 0 ? 0 : 1; });
  EXPECT_EQ(child.wait(), 0);
}

TEST(Worker, KeepsWhatItHoldsWhileStoppedAndLosesItByDying) {
  const TemporaryFolder folder;
  Process worker([&] {
    eventually([&] { return Client::connect(folder / "socket").ok(); });
    Client client = *Client::connect(folder / "socket", kPatience);
    const auto put = client.put("key", pattern(10, 1), {}, kPatience);
    const auto view = client.get("key");
    const auto slot = client.reserve("slot", 10, kPatience);
    return raise(SIGSTOP);
  });
  const LoneOwner owner(folder / "socket");
  ASSERT_TRUE(eventually([&] { return owner.facts().oldest_lease_seconds >= 1; }));
  EXPECT_EQ(owner.facts().oldest_lease_pid, worker.pid());
  EXPECT_TRUE(eventually([&] { return owner.leased() == 1 && owner.reserved() == 1; }));
  worker.signal(SIGKILL);
  EXPECT_TRUE(eventually([&] { return owner.leased() + owner.reserved() == 0; }));
}

// It is forked before the owner has threads, or ThreadSanitizer would let it start none.
TEST(Worker, ThatCallsExecHoldsNothing) {
  const TemporaryFolder folder;
  Process worker([&] {
    eventually([&] { return Client::connect(folder / "socket").ok(); });
    Client client = *Client::connect(folder / "socket", kPatience);
    const auto put = client.put("key", pattern(10, 1), {}, kPatience);
    const auto view = client.get("key", kPatience);
    raise(SIGSTOP);
    return execlp("sleep", "sleep", "600", nullptr);
  });
  const LoneOwner owner(folder / "socket");
  ASSERT_TRUE(eventually([&] { return owner.facts().oldest_lease_seconds >= 1; }));
  ASSERT_EQ(owner.leased(), 1);
  EXPECT_TRUE(eventually([&] {
    worker.signal(SIGCONT);
    return owner.leased() == 0;
  }));
}

}  // namespace
}  // namespace poolkv::test
