// What somebody without credentials gets by taking an owner's port, or by writing into a link.
#include <gtest/gtest.h>

#include <algorithm>
#include <thread>

#include "net/tls/stream.h"
#include "unit/transfer/fleet_credentials.h"
#include "unit/transfer/raw_peer.h"
#include "unit/transfer/test_owner.h"

namespace poolkv::transfer {
namespace {

using State = TestOwner::State;

Fd connect_to(const std::string& address) {
  Fd socket = *net::start_connect(*net::parse_address(address));
  fcntl(socket.get(), F_SETFL, 0);
  return socket;
}

// Passes one connection on, and keeps all that it sees.
class Relay {
 public:
  explicit Relay(const std::string& to) : thread_([this, to] { carry(to); }) {}

  const Peer& port() const { return port_.second; }

  bool has_seen(ByteSpan secret) {
    const std::lock_guard lock(mutex_);
    return !std::ranges::search(seen_, secret).empty();
  }

 private:
  void carry(const std::string& to) {
    fcntl(port_.first.get(), F_SETFL, 0);
    const std::array ends{Fd(accept(port_.first.get(), nullptr, nullptr)), connect_to(to)};
    std::array queries{pollfd{ends[0].get(), POLLIN}, pollfd{ends[1].get(), POLLIN}};
    Bytes buffer(64 * kKiB);
    while (poll(queries.data(), queries.size(), -1) > 0) {
      const size_t from = queries[0].revents != 0 ? 0 : 1;
      const ssize_t count = recv(ends[from].get(), buffer.data(), buffer.size(), 0);
      if (count <= 0) {
        return;
      }
      const std::lock_guard lock(mutex_);
      seen_.insert(seen_.end(), buffer.begin(), buffer.begin() + count);
      send(ends[1 - from].get(), buffer.data(), count, MSG_NOSIGNAL);
    }
  }

  const std::pair<Fd, Peer> port_ = listen_as_new_peer();
  std::mutex mutex_;
  Bytes seen_;
  std::jthread thread_;
};

class IntruderTest : public testing::Test {
 protected:
  void expect_note_goes_nowhere(const Peer& to, TestOwner& bystander) {
    caller_.post(to, as_bytes("a secret"));
    ASSERT_TRUE(caller_.eventually([&](const State& state) {
      return !state.unreachable.empty() || !bystander.state().notes.empty();
    }));
    EXPECT_TRUE(bystander.state().notes.empty());
  }

  const FleetCredentials credentials_;
  const TcpOptions options_{.credentials = &credentials_.owner};
  std::optional<Relay> relay_;  // It ends once an owner has hung up.
  TestOwner live_{options_};
  TestOwner caller_{options_};
};

TEST_F(IntruderTest, CannotPassADeadOwnersCallsOnToALiveOne) {
  relay_.emplace(live_.peer().address);
  expect_note_goes_nowhere(relay_->port(), live_);
  EXPECT_FALSE(relay_->has_seen(as_bytes("a secret")));
}

TEST_F(IntruderTest, CannotPassThemOnToItsSuccessorAtTheSameAddress) {
  expect_note_goes_nowhere({Incarnation{1'000'000}, live_.peer().address}, live_);
}

TEST_F(IntruderTest, CannotPassThemOnToAnotherFleetWithTheSameCredentials) {
  TestOwner foreign(options_, protocol::FleetId{7});
  expect_note_goes_nowhere(foreign.peer(), foreign);
}

// As an honest NAT does, or whoever holds the address that an owner has advertised.
TEST_F(IntruderTest, SeesOnlyCiphertextIfItPassesCallsOnToTheRightOwner) {
  relay_.emplace(live_.peer().address);
  const Pull pull =
      caller_.pull({live_.peer().incarnation, relay_->port().address}, live_.store(1000));
  ASSERT_EQ(caller_.result_of(pull), PullResult::kComplete);
  EXPECT_FALSE(relay_->has_seen(caller_.bytes(pull.into).first(16)));
  EXPECT_EQ(caller_.counters().indirect_links, 1);
}

TEST_F(IntruderTest, NorDoesItSeeANoteOrTheKeyThatIsAskedFor) {
  relay_.emplace(live_.peer().address);
  const Peer hidden{live_.peer().incarnation, relay_->port().address};
  protocol::Value value = live_.store(1000);
  value.key = *decode<Digest>(as_bytes("a prompt's block"));
  caller_.post(hidden, as_bytes("a secret"));
  ASSERT_EQ(caller_.result_of(caller_.pull(hidden, value, Urgency::kSave)), PullResult::kComplete);

  EXPECT_EQ(live_.state().notes.size(), 1);
  EXPECT_FALSE(relay_->has_seen(as_bytes("a secret")));
  EXPECT_FALSE(relay_->has_seen(encode(value.key)));
}

TEST_F(IntruderTest, SeesNeitherAQuestionNorItsAnswer) {
  relay_.emplace(live_.peer().address);
  caller_.set_format(kNewestFormat);
  caller_.ask({live_.peer().incarnation, relay_->port().address}, as_bytes("a secret key"));
  ASSERT_TRUE(caller_.eventually([](const State& state) { return !state.notes.empty(); }));
  EXPECT_FALSE(relay_->has_seen(as_bytes("a secret key")));
}

TEST_F(IntruderTest, IsNotSuspectedWhereAnOwnerListensOnEveryAddress) {
  for (const std::string wildcard : {"0.0.0.0:0", "[::]:0"}) {
    if (!net::listen_on(*net::parse_address(wildcard))) {
      continue;  // A machine without IPv6.
    }
    TestOwner source(options_, {}, wildcard);
    const std::string port = std::to_string(net::split_address(source.peer().address)->port);
    const Pull pull =
        caller_.pull({source.peer().incarnation, "127.0.0.1:" + port}, source.store(1000));
    EXPECT_EQ(caller_.result_of(pull), PullResult::kComplete);
    EXPECT_EQ(caller_.counters().indirect_links, 0);
  }
}

// An honest owner opens the link, and what follows in the clear is the intruder's.
TEST_F(IntruderTest, CannotWriteIntoALinkWithoutItsKey) {
  for (const bool has_key : {false, true}) {
    net::Stream stream(connect_to(live_.peer().address), net::Side::kDialer, credentials_.owner);
    ASSERT_TRUE(stream.handshake());
    Bytes bytes = encode(Introduction{.speaker = {.incarnation = Incarnation{77}},
                                      .wanted = live_.peer().incarnation,
                                      .local = net::local_address(stream.fd()).endpoint(),
                                      .remote = net::remote_address(stream.fd()).endpoint()});
    ASSERT_TRUE(stream.write(bytes) && stream.read(bytes));
    FrameMac::Key key{};
    if (has_key) {
      stream.export_key(kRequestKeyLabel, key);
    }
    stream.drop_encryption();

    bytes.clear();
    FrameWriter writer;
    writer.append(Hello{}, kNewestFormat, bytes);
    writer.append(Note{Bytes(1)}, kNewestFormat, bytes);
    FrameMac(key).sign(bytes);
    ASSERT_TRUE(stream.write(bytes));
    ASSERT_TRUE(live_.eventually([&](const State& state) {
      return !state.notes.empty() || live_.counters().protocol_errors > (has_key ? 1 : 0);
    }));
    EXPECT_EQ(live_.state().notes.size(), has_key ? 1 : 0);
  }
  EXPECT_EQ(live_.state().last_note_from, Incarnation{77});
}

}  // namespace
}  // namespace poolkv::transfer
