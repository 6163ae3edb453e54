// The owner's socket, and workers that do not play by the rules.
#include <sched.h>
#include <sys/stat.h>
#include <unistd.h>

#include <fstream>
#include <thread>

#include "base/codec.h"
#include "pool/mailboxes.h"
#include "unit/client/fixture.h"
#include "unit/client/raw_worker.h"

namespace poolkv::test {
namespace {

using enum ErrorCode;
using owner::Gateway;
using namespace protocol;

using Socket = WithOwner;

TEST_F(Socket, IsNotTakenFromALiveOwner) {
  EXPECT_THAT(Gateway::open({socket_}), FailsWith(kSystem, "in use"));
  EXPECT_THAT(Client::connect(socket_), IsOk());
}

TEST_F(Socket, ReplacesAStaleSocketButNoOtherFile) {
  ASSERT_TRUE(pool::SocketAddress::of(folder_ / "stale")->bind(pool::make_socket()));
  EXPECT_THAT(Gateway::open({folder_ / "stale"}), IsOk());
  std::ofstream(folder_ / "file") << "precious";
  EXPECT_THAT(Gateway::open({folder_ / "file"}), FailsWith(kInvalidArgument, "not a socket"));
}

TEST_F(Socket, MayLieDeeperThanAnAddressReaches) {
  const std::string deep = folder_ / std::string(200, 'd');
  std::filesystem::create_directory(deep);
  const LoneOwner owner(deep + "/socket");
  EXPECT_THAT(Client::connect(deep + "/socket"), IsOk());
}

TEST_F(Socket, LetsNobodyInBeforeTheOwnerHasRegistered) {
  const auto gateway = Gateway::open({folder_ / "early"});
  EXPECT_THAT(Client::connect(folder_ / "early", 20ms), FailsWith(kRetry, "masters"));
}

TEST_F(Socket, AClientNamesAnotherLayoutVersion) {
  const Fd listener = pool::make_socket();
  ASSERT_TRUE(pool::SocketAddress::of(folder_ / "newer")->bind(listener));
  ASSERT_EQ(listen(listener.get(), 1), 0);
  const std::jthread newer_owner([&] {
    Fd socket;
    eventually([&] { return !!(socket = Fd(accept(listener.get(), nullptr, nullptr))); });
    pool::send_message(socket, encode(uint32_t{99}));
  });
  EXPECT_THAT(Client::connect(folder_ / "newer", kPatience), FailsWith(kSystem, "version 99"));
}

TEST_F(Socket, AnotherUserIsStoppedByItsModeAndThenByItsCredentials) {
  if (geteuid() != 0) {
    GTEST_SKIP() << "only root can become another user";
  }
  const auto refused_with = [&](const char* words) {
    Process stranger([&] {
      const bool is_nobody = setgid(65534) == 0 && setuid(65534) == 0;
      const auto client = Client::connect(socket_, kPatience);
      return is_nobody && !client && client.error().message.find(words) != std::string::npos ? 0
                                                                                             : 1;
    });
    return stranger.wait() == 0;
  };
  EXPECT_TRUE(refused_with("Permission denied"));
  ASSERT_EQ(chmod(socket_.c_str(), 0666), 0);
  EXPECT_TRUE(refused_with("not admitted"));
}

TEST_F(Socket, AWorkerWhoseClockIsAMicrosecondBehindIsRefused) {
  constexpr int kCannotTry = 2;
  Process parent([&] {
    if (unshare(CLONE_NEWTIME) != 0 ||
        !(std::ofstream("/proc/self/timens_offsets") << "boottime -1 999999000" << std::flush)) {
      return kCannotTry;
    }
    Process shifted([&] {
      const auto client = Client::connect(socket_, kPatience);
      return !client && client.error().message.ends_with("one time namespace") ? 0 : 1;
    });
    return shifted.wait();
  });
  const int outcome = parent.wait();
  if (outcome == kCannotTry) {
    GTEST_SKIP() << "this user cannot make a time namespace";
  }
  EXPECT_EQ(outcome, 0);
}

class Hostile : public WithOwner {
 protected:
  void TearDown() override {
    owner_->resume();
    EXPECT_THAT(client_.put("key", value_, {}, kPatience), IsOk());
    EXPECT_TRUE(holds(client_.get("key"), value_));
  }
};

TEST_F(Hostile, BadMessagesCloseTheSocket) {
  const Read long_read{.keys = std::vector<Digest>(kMaxBatchKeys + 1)};
  for (const Bytes& message : {pattern(100, 1), Bytes(100 * kKiB), Bytes(),
                               encode(WorkerRequest(long_read), kNewestFormat)}) {
    RawWorker worker(socket_);
    worker.send(message);
    EXPECT_TRUE(eventually([&] { return worker.was_hung_up_on(); }));
  }
  EXPECT_EQ(owner_->requests(), 0);
}

TEST_F(Hostile, RequestsInFlightAreBounded) {
  owner_->stall();
  RawWorker worker(socket_);
  for (uint32_t i = 0; i < 2 * pool::kMailboxes; ++i) {
    worker.send(encode(WorkerRequest(Locate{}), kNewestFormat));
  }
  EXPECT_TRUE(worker.was_hung_up_on());
  EXPECT_EQ(owner_->requests(), pool::kMailboxes);
}

TEST_F(Hostile, ConnectionsThatNeverArriveLeaveNothingBehind) {
  for (int i = 0; i < 2000; ++i) {
    const RawWorker worker(socket_);
  }
  EXPECT_TRUE(eventually([&] { return owner_->facts().workers == 1; }));
}

}  // namespace
}  // namespace poolkv::test
