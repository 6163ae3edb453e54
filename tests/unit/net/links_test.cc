#include "net/links/links.h"

#include <gmock/gmock.h>

#include <filesystem>
#include <thread>

#include "net/io/socket.h"

namespace poolkv::net {
namespace {

using testing::HasSubstr;

class Fleet {
 public:
  explicit Fleet(int days = 1) { EXPECT_TRUE(issue_credentials(folder_, days)); }
  ~Fleet() { std::filesystem::remove_all(folder_); }

  // As a process has them that was started while even the expired ones held.
  Credentials of(Role role) const {
    return *Credentials::load(folder_ + "/" + std::string(name_of(role)),
                              std::time(nullptr) - 36 * 3600);
  }

 private:
  std::string folder_ = testing::TempDir() + "poolkv-credentials-" + std::to_string(entropy());
};

struct End : LinkEvents {
  End(EventLoop& loop, Role role, Credentials credentials, FormatRange formats = {})
      : links(loop, {role, "some-name", formats}, std::move(credentials), *this) {}

  std::string listen(const std::string& address = "127.0.0.1:0") {
    Fd socket = *listen_on(*parse_address(address));
    std::string bound = local_address(socket.get()).text();
    links.accept_from(std::move(socket));
    return bound;
  }

  Links* home_for(const Peer&) override { return home; }
  void on_link_up(LinkId id, const Peer& whom) override {
    link = id;
    peer = whom;
    ++ups;
  }
  bool on_frame(LinkId, ByteSpan payload) override {
    frames.emplace_back(payload.begin(), payload.end());
    return as_text(payload) != "garbage";
  }
  void on_link_down(LinkId) override { ++downs; }
  void on_trouble(const Peer&, const Error& reason) override { trouble += reason.message + "\n"; }

  Links links;
  Links* home = nullptr;
  LinkId link{};
  Peer peer;
  int ups = 0;
  int downs = 0;
  std::vector<Bytes> frames;
  std::string trouble;
};

class LinksTest : public testing::Test {
 protected:
  bool eventually(const std::function<bool()>& done) {
    return loop_.run_until(done, Clock::now() + 60s);
  }

  void connect(End& dialer, End& listener) {
    dialer.links.dial({listener.listen()});
    ASSERT_TRUE(eventually([&] { return dialer.ups == 1 && listener.ups == 1; }));
  }

  // What both sides say of why the listener did not let the dialer in.
  std::string refusal(Role claimed, Credentials dialers, Credentials listeners) {
    End listener(loop_, Role::kMaster, std::move(listeners));
    End dialer(loop_, claimed, std::move(dialers));
    dialer.links.dial({listener.listen()});
    EXPECT_TRUE(eventually([&] { return !dialer.trouble.empty() && !listener.trouble.empty(); }));
    EXPECT_EQ(listener.ups, 0);
    return dialer.trouble + listener.trouble;
  }

  EventLoop loop_;
  Fleet fleet_;
  End master_{loop_, Role::kMaster, fleet_.of(Role::kMaster)};
  End owner_{loop_, Role::kOwner, fleet_.of(Role::kOwner)};
};

TEST_F(LinksTest, ALinkMovesToItsHomeWithTheFramesThatCameBehindItsHandshake) {
  EventLoop other_loop;
  End home(other_loop, Role::kMaster, fleet_.of(Role::kMaster));
  master_.home = &home.links;
  owner_.links.dial({master_.listen()});
  ASSERT_TRUE(eventually([&] { return owner_.ups == 1; }));
  owner_.links.send(owner_.link, as_bytes("early"));
  ASSERT_TRUE(eventually([&] {
    other_loop.run_once(Clock::now());
    return home.frames.size() == 1;
  }));
  home.links.send(home.link, as_bytes("back"));
  ASSERT_TRUE(eventually([&] { return owner_.frames.size() == 1; }));
  EXPECT_EQ(home.ups, 1);
  EXPECT_EQ(master_.ups, 0);
}

TEST_F(LinksTest, FramesFromManyThreadsArriveWholeAndInOrder) {
  constexpr uint32_t kThreads = 4;
  constexpr uint32_t kEach = 500;
  connect(owner_, master_);
  EXPECT_EQ(master_.peer.role, Role::kOwner);
  EXPECT_EQ(master_.peer.name, "some-name");

  const auto size_of = [](uint32_t i) { return i % 100 == 0 ? 3 * kMiB : 1 + i * 37; };
  std::vector<std::jthread> senders;
  for (uint32_t thread = 0; thread < kThreads; ++thread) {
    senders.emplace_back([&, thread, link = owner_.link] {
      for (uint32_t i = 0; i < kEach; ++i) {
        owner_.links.send(link, Bytes(size_of(i), static_cast<std::byte>(thread)));
      }
    });
  }
  ASSERT_TRUE(eventually([&] { return master_.frames.size() == kThreads * kEach; }));
  std::array<uint32_t, kThreads> next{};
  for (const Bytes& frame : master_.frames) {
    ASSERT_EQ(frame.size(), size_of(next.at(raw(frame.front()))++));
  }
}

TEST_F(LinksTest, AnOlderProgramIsServedUntilALaterFormatIsRequired) {
  End old(loop_, Role::kOwner, fleet_.of(Role::kOwner), {Format::k10, Format::k12});
  End master(loop_, Role::kMaster, fleet_.of(Role::kMaster), {Format::k12, kNewestFormat});
  const std::string address = master.listen();
  old.links.dial({address});
  ASSERT_TRUE(eventually([&] { return old.ups == 1 && master.ups == 1; }));
  EXPECT_EQ(master.peer.format, Format::k12);
  owner_.links.dial({address});
  ASSERT_TRUE(eventually([&] { return owner_.ups == 1 && master.ups == 2; }));
  EXPECT_EQ(master.peer.format, kNewestFormat);
  EXPECT_EQ(owner_.peer.format, kNewestFormat);

  master.links.require_format(kNewestFormat);

  ASSERT_TRUE(
      eventually([&] { return old.trouble.find("this program is too old") != std::string::npos; }));
  EXPECT_THAT(master.trouble, testing::HasSubstr("its program is too old"));
  EXPECT_EQ(master.ups, 2);
  EXPECT_EQ(master.downs, 1);
  EXPECT_EQ(owner_.downs, 0);
}

TEST_F(LinksTest, AProgramBeforeFormat13IsRefusedWhateverTheFleetsFormat) {
  End old(loop_, Role::kOwner, fleet_.of(Role::kOwner), {Format::k10, Format::k12});
  master_.links.require_format(Format::k10);
  old.links.dial({master_.listen()});

  ASSERT_TRUE(
      eventually([&] { return old.trouble.find("this program is too old") != std::string::npos; }));
  EXPECT_THAT(master_.trouble, testing::HasSubstr("its program is too old"));
  EXPECT_EQ(master_.ups, 0);
}

TEST_F(LinksTest, GarbageClosesTheLinkAndTheDialerComesBack) {
  connect(owner_, master_);
  const LinkId first = owner_.link;
  owner_.links.send(first, as_bytes("garbage"));
  owner_.links.send(first, as_bytes("never delivered"));
  ASSERT_TRUE(eventually([&] { return owner_.downs == 1 && owner_.ups == 2; }));
  EXPECT_NE(owner_.link, first);
  EXPECT_EQ(master_.frames.size(), 1);
}

TEST_F(LinksTest, ANameIsResolvedAndAnUnwantedAddressDropped) {
  owner_.links.dial({"localhost:" + std::to_string(split_address(master_.listen())->port)});
  ASSERT_TRUE(eventually([&] { return master_.ups == 1; }));
  owner_.links.dial({});
  ASSERT_TRUE(eventually([&] { return master_.downs == 1; }));
  EXPECT_FALSE(loop_.run_until([&] { return master_.ups > 1; }, Clock::now() + 300ms));
}

TEST_F(LinksTest, ASilentLinkIsClosedAndAnIdleOneIsNot) {
  connect(owner_, master_);
  EventLoop stalling;
  End frozen(stalling, Role::kMaster, {});
  End caller(loop_, Role::kOwner, {});
  caller.links.dial({frozen.listen()});
  ASSERT_TRUE(eventually([&] {
    stalling.run_once(Clock::now());
    return caller.ups == 1;
  }));
  ASSERT_TRUE(eventually([&] { return caller.downs == 1; }));
  EXPECT_THAT(caller.trouble, HasSubstr("silent"));
  EXPECT_EQ(owner_.downs + master_.downs, 0);
}

TEST_F(LinksTest, APeerThatDoesNotReadIsDropped) {
  connect(owner_, master_);
  const Bytes frame(16 * kMiB);
  for (int i = 0; i < 20; ++i) {
    master_.links.send(master_.link, frame);
  }
  EXPECT_LE(master_.links.backlog(master_.link), 2 * kMaxFrameBytes + kKiB);
  ASSERT_TRUE(eventually([&] { return master_.downs == 1; }));
  EXPECT_THAT(master_.trouble, HasSubstr("does not keep up"));
}

TEST_F(LinksTest, ALinkThatTricklesIsClosedThoughItIsNeverSilent) {
  End master(loop_, Role::kMaster, {});
  const Fd peer = *start_connect(*parse_address(master.listen()));
  Bytes frames;
  append_frame(encode_handshake({Role::kOwner, "trickling"}), frames);
  const Timer pace(loop_, 50ms, [&] {
    append_frame({}, frames);
    send(peer.get(), frames.data(), frames.size(), MSG_NOSIGNAL);
    frames.clear();
    std::array<char, 16> few{};
    recv(peer.get(), few.data(), few.size(), 0);
    master.links.send(master.link, Bytes(64 * kKiB));
  });
  ASSERT_TRUE(eventually([&] { return master.downs == 1; }));
  EXPECT_THAT(master.trouble, HasSubstr("takes what it is sent too slowly"));
}

TEST_F(LinksTest, NobodyGetsInWithoutTheFleetsCredentials) {
  const Credentials master = fleet_.of(Role::kMaster);
  EXPECT_THAT(refusal(Role::kOwner, {}, master), HasSubstr("credentials of the same fleet"));
  EXPECT_THAT(refusal(Role::kOwner, Fleet().of(Role::kOwner), master),
              HasSubstr("certificate verify failed"));
  EXPECT_THAT(refusal(Role::kOwner, fleet_.of(Role::kOwner), {}),
              HasSubstr("only one side has credentials"));
  const Fleet expired(-1);
  EXPECT_THAT(refusal(Role::kOwner, expired.of(Role::kOwner), expired.of(Role::kMaster)),
              HasSubstr("expired"));
}

TEST_F(LinksTest, HavingTheSameKeyAdmitsNobodyByItself) {
  End twin(loop_, Role::kMaster, fleet_.of(Role::kMaster));
  connect(twin, master_);
  EXPECT_EQ(master_.peer.role, Role::kMaster);
  EXPECT_THAT(refusal(Role::kMaster, Fleet().of(Role::kMaster), fleet_.of(Role::kMaster)),
              HasSubstr("certificate verify failed"));
  const Fleet expired(-1);
  EXPECT_THAT(refusal(Role::kMaster, expired.of(Role::kMaster), expired.of(Role::kMaster)),
              HasSubstr("expired"));
  EXPECT_THAT(refusal(Role::kMaster, fleet_.of(Role::kOwner), fleet_.of(Role::kOwner)),
              HasSubstr("master credentials"));
}

// The role that a dialer claims is the kind of its link: a master's is for Raft.
TEST_F(LinksTest, ACertificateOpensOnlyTheLinksOfItsRole) {
  for (const Role proved : {Role::kOwner, Role::kOperator, Role::kMonitor}) {
    for (const Role claimed : {Role::kMaster, Role::kOwner, Role::kOperator}) {
      if (claimed != proved) {
        EXPECT_THAT(refusal(claimed, fleet_.of(proved), fleet_.of(Role::kMaster)),
                    HasSubstr(std::string(name_of(claimed)) + " credentials"));
      }
    }
  }
}

TEST_F(LinksTest, AnOwnerCannotPassForAMaster) {
  EXPECT_THAT(refusal(Role::kMaster, fleet_.of(Role::kOwner), fleet_.of(Role::kMaster)),
              HasSubstr("master credentials"));
  End impostor(loop_, Role::kMaster, fleet_.of(Role::kOwner));
  owner_.links.dial({impostor.listen()});
  ASSERT_TRUE(eventually([&] { return !owner_.trouble.empty(); }));
  EXPECT_THAT(owner_.trouble, HasSubstr("master credentials"));
  EXPECT_EQ(owner_.ups, 0);
}

}  // namespace
}  // namespace poolkv::net
