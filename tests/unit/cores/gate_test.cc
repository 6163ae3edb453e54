// Peers that have a good certificate, and say what is not theirs to say.
#include <gtest/gtest.h>

#include "master/core/lanes/tab.h"
#include "unit/cores/rig.h"

namespace poolkv::protocol {
namespace {

class GateTest : public testing::Test {
 protected:
  LinkId connect(Party party, const std::string& name) {
    last_link_ = successor(last_link_);
    rig_.frontend().on_link_up(last_link_, party, name, kNewestFormat);
    return last_link_;
  }

  LinkId connect_owner(const std::string& name, RunSecret secret) {
    const LinkId link = connect(Party::kOwner, name);
    EXPECT_TRUE(send(link, Hello{secret}));
    EXPECT_TRUE(send(link, CheckIn{rig_.master().status(rig_.now()).fleet}));
    return link;
  }

  // False if the master would close the link.
  bool send(LinkId link, const ToMaster& message) {
    const bool stays_open = rig_.frontend().on_batch(link, encode(message), rig_.now());
    rig_.pass(200ms);
    return stays_open;
  }

  Member member(size_t host) { return rig_.master().status(rig_.now()).owners.at(host).member; }

  // Whatever was tried, both owners are as they were, and serve.
  void expect_no_harm() {
    EXPECT_EQ(rig_.master().status(rig_.now()).owners.size(), Rig::kOwners);
    EXPECT_EQ(member(1).incarnation, victim_);
    EXPECT_EQ(member(1).state, OwnerState::kLive);
    EXPECT_TRUE(rig_.put_and_get());
  }

  Rig rig_;
  LinkId last_link_{100};
  const Incarnation attacker_ = member(0).incarnation;
  const Incarnation victim_ = member(1).incarnation;
  const Heartbeat drain_victim_{.report = {.incarnation = victim_, .leaving = true}};
};

TEST_F(GateTest, AnOperatorCanSayNothingThatAnOwnerSays) {
  const RunSecret secret{9, 9};
  for (const ToMaster& message : std::vector<ToMaster>{
           Hello{secret}, Heartbeat{}, drain_victim_, CheckIn{}, QuorumLookup{.owner = victim_},
           Register{{.name = "operator", .nonce = nonce_of("operator", secret)}},
           ShardRequest{GroupId{1}, victim_, Epoch{99}, Renew{Term{2}}}}) {
    EXPECT_FALSE(send(connect(Party::kOperator, "operator"), message)) << message.index();
  }
  expect_no_harm();
}

TEST_F(GateTest, TheStatusLeavesOutTheSecret) {
  const MasterStatus status = rig_.master().status(rig_.now());
  ASSERT_NE(status.fleet, FleetId{});  // So the fleet has one.
  EXPECT_EQ(status.settings.secret, DigestSecret{});
}

TEST_F(GateTest, AnOwnerCanSayNothingThatAnOperatorSays) {
  const Order removal{Action::kRemoveOwner, "1"};
  for (const ToMaster& message :
       std::vector<ToMaster>{AskStatus{}, Subscribe{}, removal, Recover{}, Reset{}}) {
    EXPECT_FALSE(send(connect_owner("0", Rig::secret_of(0)), message)) << message.index();
  }
  expect_no_harm();
  EXPECT_TRUE(send(connect(Party::kOperator, "operator"), removal));
  rig_.pass(1s);
  EXPECT_EQ(member(1).state, OwnerState::kRemoved);
}

TEST_F(GateTest, AnOwnerCannotSpeakForAnotherUnderEitherName) {
  const auto request = [](Incarnation owner, auto body) {
    return ShardRequest{GroupId{1}, owner, Epoch{99}, body};
  };
  const WriteId theirs{victim_, 1000};
  const std::vector<ToMaster> forgeries{
      drain_victim_,
      Register{member(1).identity, victim_},
      request(victim_, Renew{Term{2}}),
      request(victim_, Confirm{1}),
      QuorumLookup{.owner = victim_},
      ProbeChain{.owner = victim_},
      request(attacker_, Put{.value = {.id = theirs}}),
      request(attacker_, Delete{theirs}),
      request(attacker_, Adopt{theirs}),
      request(attacker_, Disown{theirs}),
      request(attacker_, Pin{theirs}),
      request(attacker_, Abort{.asker = victim_}),
      request(attacker_, Evict{.asker = victim_}),
      request(attacker_, PutRun{{theirs, 1}, {{}}}),
      request(attacker_, EvictRun{{theirs, 1}, {{}}, victim_}),
      Hello{Rig::secret_of(1)},
  };
  for (size_t at = 0; at < forgeries.size(); ++at) {
    EXPECT_FALSE(send(connect_owner("0", Rig::secret_of(0)), forgeries[at])) << at;
    EXPECT_FALSE(send(connect_owner("1", Rig::secret_of(0)), forgeries[at])) << at;
  }
  EXPECT_FALSE(send(connect(Party::kOwner, "1"), drain_victim_));
  expect_no_harm();
}

TEST_F(GateTest, ARunMustHaveOneBlockForEachId) {
  const auto admits = [&](uint64_t mask, size_t blocks) {
    const PutRun run{{{attacker_, 1000}, mask}, std::vector<Block>(blocks)};
    return send(connect_owner("0", Rig::secret_of(0)),
                ShardRequest{GroupId{1}, attacker_, Epoch{99}, run});
  };
  EXPECT_FALSE(admits(0, 0) || admits(0b101, 1) || admits(0b101, 3));
  EXPECT_TRUE(admits(0b101, 2));
}

TEST_F(GateTest, ARunEvictsOnlyTheBlocksThatItsAskerHolds) {
  const LinkId link = connect_owner("0", Rig::secret_of(0));
  const auto values_after = [&](auto body) {
    EXPECT_TRUE(send(link, ShardRequest{GroupId{1}, attacker_, Epoch{99}, body}));
    uint64_t values = 0;
    for (const ShardStatus& shard : rig_.master().status(rig_.now()).shards) {
      values += shard.values;
    }
    return values;
  };
  const uint64_t before = values_after(Renew{Term{2}});
  const WriteId first{attacker_, 1000};
  values_after(PutRun{{first, 0b101}, {{{0, 1}}, {{0, 3}}}, {attacker_}});
  EXPECT_EQ(values_after(PutRun{{first, 0b010}, {{{0, 2}}}, {Incarnation{77}}}), before + 3);
  EXPECT_EQ(values_after(EvictRun{{first, 0b111}, {{{0, 1}}, {{0, 2}}, {{0, 3}}}, attacker_}),
            before + 1);
}

// The gate and the root are on different threads, so a registration can fall between their looks.
TEST_F(GateTest, AnOwnerCannotSpeakForOneThatIsAboutToRegister) {
  const RunSecret secret{9, 9};
  const Register request{{"new", "new", "address", Rig::kPoolBytes, nonce_of("new", secret)}};
  const Incarnation next = successor(std::max(attacker_, victim_));
  const Heartbeat drain_next{.report = {.incarnation = next, .leaving = true}};
  const LinkId link = connect_owner("0", Rig::secret_of(0));

  ASSERT_TRUE(rig_.frontend().on_batch(connect_owner("new", secret), encode(ToMaster{request}),
                                       rig_.now()));
  rig_.master().poll(rig_.now());  // It is proposed, and not yet applied.
  ASSERT_TRUE(send(link, drain_next));

  ASSERT_EQ(member(2).incarnation, next);
  EXPECT_FALSE(member(2).leaving);
}

TEST_F(GateTest, TheNetworkCarriesNoOrderToRecoverOrToReset) {
  const LinkId tool = connect(Party::kOperator, "operator");
  EXPECT_TRUE(send(tool, Recover{}));
  EXPECT_TRUE(send(tool, Reset{.generation = Generation{1}, .groups = {{GroupId{1}}}}));
  expect_no_harm();
}

TEST_F(GateTest, AnOwnerCannotFenceOthersWithARelayedRosterOfItsOwn) {
  const master::RelayedRoster nobody{
      .version = LogIndex{1'000'000}, .newest = Incarnation{100}, .shard_map = master::ShardMap(3)};
  rig_.machine(kRootGroup).follow();
  for (const DigestSecret key : {DigestSecret{}, Rig::secret_of(0)}) {
    EXPECT_TRUE(send(connect_owner("0", Rig::secret_of(0)), seal(nobody, key, {})));
  }
  expect_no_harm();
}

TEST_F(GateTest, AFencedOwnerIsStillAnswered) {
  ASSERT_TRUE(send(connect(Party::kOperator, "operator"), Order{Action::kRemoveOwner, "1"}));
  EXPECT_TRUE(send(connect_owner("1", Rig::secret_of(1)), drain_victim_));
}

TEST_F(GateTest, AnOwnerTakesNothingThatIsMeantForAnOperator) {
  EXPECT_FALSE(rig_.owner(0).on_master_batch(LinkId{1}, encode(FromMaster{Event{}}), rig_.now()));
}

TEST_F(GateTest, AnOwnerTakesNoLineupWithRepeatsOrWithoutEnd) {
  const auto takes = [&](std::vector<Incarnation> mirrors) {
    const ShardReply reply{GroupId{1}, Epoch{99}, Lineup{LogIndex{1}, std::move(mirrors)}};
    return rig_.owner(0).on_master_batch(LinkId{1}, encode(FromMaster{reply}), rig_.now());
  };
  std::vector<Incarnation> many;
  while (many.size() < 100) {
    many.push_back(static_cast<Incarnation>(many.size() + 1));
  }
  EXPECT_TRUE(takes({attacker_, victim_}));
  EXPECT_FALSE(takes({victim_, victim_}));
  EXPECT_FALSE(takes(many));
}

TEST_F(GateTest, NoOwnerRegistersWithANameForItsMachineThatHasNoEnd) {
  const RunSecret secret{9, 9};
  const Register request{
      {"new", std::string(kMiB, 'm'), "address", Rig::kPoolBytes, nonce_of("new", secret)}};
  EXPECT_FALSE(send(connect_owner("new", secret), request));
  expect_no_harm();
}

TEST_F(GateTest, AnOwnerThatSendsFarBeyondItsWindowsLosesItsLinkUntilTheLogHasCaughtUp) {
  const auto request = [&](auto body) {
    return ShardRequest{GroupId{1}, attacker_, Epoch{99}, body};
  };
  const ToMaster run =
      request(PutRun{{{attacker_, 1000}, UINT64_MAX}, std::vector<Block>(64), {attacker_}});
  const LinkId link = connect_owner("0", Rig::secret_of(0));
  ASSERT_TRUE(send(link, request(Renew{Term{2}})));
  rig_.set_stalled(GroupId{1});
  ASSERT_TRUE(send(link, run));

  const Bytes frame = encode(run);
  size_t sent = 0;
  while (sent < 3 * master::Tab::kMostBytes && rig_.frontend().on_batch(link, frame, rig_.now())) {
    sent += frame.size();
  }
  EXPECT_GT(sent, master::Tab::kMostBytes / 2);
  EXPECT_LT(sent, 2 * master::Tab::kMostBytes);
  EXPECT_FALSE(send(connect_owner("0", Rig::secret_of(0)), run));

  rig_.set_stalled(std::nullopt);
  rig_.pass(2s);
  EXPECT_TRUE(send(connect_owner("0", Rig::secret_of(0)), run));
}

TEST_F(GateTest, TheRootLinesUpOnlySoManyOrdersAndTakesOneThatIsRepeatedLater) {
  const LinkId tool = connect(Party::kOperator, "operator");
  const Order drain{Action::kDrainOwner, "1"};
  const Bytes in_vain = encode(ToMaster{Order{Action::kDrainOwner, std::string(60, 'x')}});
  rig_.set_stalled(kRootGroup);
  for (int order = 0; order < 10'000; ++order) {
    ASSERT_TRUE(rig_.frontend().on_batch(tool, in_vain, rig_.now()));
    rig_.master().poll(rig_.now());
  }
  ASSERT_TRUE(send(tool, drain));
  rig_.set_stalled(std::nullopt);
  rig_.pass(1s);
  EXPECT_FALSE(member(1).leaving);
  ASSERT_TRUE(send(tool, drain));
  EXPECT_TRUE(member(1).leaving);
}

class NoteTest : public GateTest {
 protected:
  // Whether the second owner has begun a copy of the value.
  bool has_copy_after(Incarnation sender, const PeerNote& note, WriteId value) {
    rig_.owner(1).on_note(sender, encode(note), rig_.now());
    return has_copy(value);
  }

  bool has_copy(WriteId value) {
    const owner::Copy* copy = rig_.owner(1).copies().peek(value);
    return copy != nullptr && !copy->ended;
  }
};

TEST_F(NoteTest, CountsOnlyFromTheOwnerThatItNames) {
  const WriteId id{attacker_, 1000};
  const Store store{{.key = {5, 5}, .id = id, .size = 4}};
  const Incarnation other{77};
  EXPECT_FALSE(has_copy_after(other, store, id));
  EXPECT_TRUE(has_copy_after(id.writer, store, id));
  EXPECT_TRUE(has_copy_after(other, Discard{id}, id));
  EXPECT_FALSE(has_copy_after(id.writer, Discard{id}, id));
}

TEST_F(NoteTest, FromAnOwnerThatHasJustJoinedWaitsOnlyForTheMastersWord) {
  const RunSecret secret{9, 9};
  const Register request{{"new", "new", "address", Rig::kPoolBytes, nonce_of("new", secret)}};
  ASSERT_TRUE(rig_.frontend().on_batch(connect_owner("new", secret), encode(ToMaster{request}),
                                       rig_.now()));
  rig_.pass(0s);
  const WriteId id{member(2).incarnation, 1};
  const uint64_t pulls_before = rig_.pulls();
  EXPECT_FALSE(has_copy_after(id.writer, Store{{.key = {5, 5}, .id = id, .size = 4}}, id));
  rig_.pass(0s);  // No heartbeat falls due.
  EXPECT_EQ(rig_.pulls(), pulls_before + 1);
}

}  // namespace
}  // namespace poolkv::protocol
