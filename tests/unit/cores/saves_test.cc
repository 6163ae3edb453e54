// Writes that find a value in place, and the grants of holders that come off its record.
#include <gtest/gtest.h>

#include "unit/cores/rig.h"

namespace poolkv {
namespace {

using protocol::ReadStatus;
using protocol::WriteOutcome;

constexpr Digest kKey{};  // The rig has saved it.
constexpr Digest kNewKey{7, 7};
constexpr Digest kOtherKey{2, 2};

const owner::Copy* saved_copy(Rig& rig, size_t host) {
  const auto& copies = rig.owner(host).copies().by_slot();
  const auto found = std::ranges::find_if(copies, [](const owner::Copy& copy) {
    return copy.value.key == kKey && copy.role == owner::Role::kSaved && !copy.ended;
  });
  return found != copies.end() ? &*found : nullptr;
}

class Saves : public testing::Test {
 protected:
  Saves() {
    rig.owner(0).set_scrub_rate(0);
    rig.owner(1).set_scrub_rate(0);
    rig.pass(1s);
  }

  void start_save(const std::vector<Digest>& keys, Duration time_to_search = 1s) {
    rig.request(
        protocol::Reserve{.deadline = rig.now() + 5s,
                          .sizes = std::vector<uint32_t>(keys.size(), 4),
                          .unless_saved = protocol::UnlessSaved{keys, rig.now() + time_to_search}});
    rig.pass(1ms);
  }

  protocol::Reservation reservation(size_t index = 0) {
    return std::get<protocol::Reserved>(rig.reply().value()).reservations.at(index);
  }

  bool waits_for_master(const Digest& key = kNewKey) {
    rig.set_latency(0, 300ms);
    start_save({key});
    const bool waits = !rig.reply();
    rig.set_latency(0, 0ms);
    rig.pass(1ms);
    return waits;
  }

  void miss(const Digest& key) {
    const auto reply =
        rig.call(0, protocol::Read{{}, rig.now() + 5s, protocol::ReadMode::kProbe, 0, {key}});
    ASSERT_EQ(std::get<protocol::ReadDone>(reply.value()).results.at(0).status,
              ReadStatus::kMissing);
  }

  WriteOutcome put_if_absent(bool pin) {
    protocol::Commit request = rig.reserve(kKey).value();
    request.if_absent = true;
    request.pin = pin;
    rig.request(request);
    rig.pass(5s);
    return std::get<protocol::WriteDone>(rig.reply().value()).outcomes.at(0);
  }

  uint64_t damaged_copies(size_t host) { return rig.owner(host).report(rig.now()).damaged_copies; }

  Rig rig;
  const WriteId first = saved_copy(rig, 0)->value.id;
};

// It would hear neither that the put was decided, nor that its value has ended.
TEST_F(Saves, AnOwnerThatAloneCannotHearAShardTakesNoCopyForIt) {
  protocol::Value value = saved_copy(rig, 0)->value;
  const auto takes_a_copy = [&] {
    value.id.sequence += 100;
    const uint64_t before = rig.pulls();
    const protocol::PeerNote note = protocol::Store{.value = value, .shard_is_up = true};
    rig.owner(1).on_note(value.id.writer, encode(note), rig.now());
    rig.pass(100ms);
    return rig.pulls() > before;
  };
  EXPECT_TRUE(takes_a_copy());
  rig.set_latency(1, 1h);
  rig.pass(5s);
  EXPECT_FALSE(takes_a_copy());
}

TEST_F(Saves, AValueIsThereAlreadyOnlyIfBothCopiesHaveJustBeenRead) {
  for (const size_t host : {0, 1}) {
    start_save({kNewKey, kKey});
    EXPECT_EQ(reservation(0).outcome, WriteOutcome::kApplied);
    EXPECT_EQ(reservation(1).outcome, WriteOutcome::kAlreadyThere);
    rig.fail_checks(host, 1);
    start_save({kKey});
    EXPECT_EQ(reservation().outcome, WriteOutcome::kApplied);
    EXPECT_EQ(damaged_copies(host), 1);
    rig.pass(5s);
  }
}

TEST_F(Saves, NoneCountsOnATwinThatIsUndecided) {
  rig.hold_next_pull();
  rig.start_put(kNewKey);
  rig.pass(1ms);
  start_save({kNewKey});
  EXPECT_EQ(reservation().outcome, WriteOutcome::kApplied);
}

TEST_F(Saves, ASilentShardLeavesTimeToWrite) {
  rig.set_latency(0, 500ms);
  start_save({kKey}, 200ms);
  EXPECT_FALSE(rig.reply());
  rig.pass(250ms);
  EXPECT_EQ(reservation().outcome, WriteOutcome::kApplied);
}

TEST_F(Saves, OnlyTheFirstAfterARecentMissAsksNoMaster) {
  miss(kNewKey);
  EXPECT_FALSE(waits_for_master());
  EXPECT_TRUE(waits_for_master());
  miss(kNewKey);
  rig.pass(2 * owner::RecentMisses::kGeneration);
  EXPECT_TRUE(waits_for_master());
}

TEST_F(Saves, OneThatTrustsAnOutdatedMissStillLeavesTheValueAndEndsThatTrust) {
  miss(kOtherKey);
  miss(kNewKey);
  const auto room = rig.call(1, protocol::Reserve{{}, rig.now() + 5s, {4}});
  const SlotId slot = std::get<protocol::Reserved>(room.value()).reservations.at(0).slot;
  rig.call(1, protocol::Commit{.deadline = rig.now() + 5s, .slots = {{slot, kNewKey}}});

  start_save({kNewKey});
  ASSERT_EQ(reservation().outcome, WriteOutcome::kApplied);
  const auto done = rig.call(0, protocol::Commit{.deadline = rig.now() + 5s,
                                                 .if_absent = true,
                                                 .slots = {{reservation().slot, kNewKey}}});
  EXPECT_EQ(std::get<protocol::WriteDone>(done.value()).outcomes.at(0),
            WriteOutcome::kAlreadyThere);
  EXPECT_TRUE(waits_for_master(kOtherKey));
}

TEST_F(Saves, ARunIsCommittedTogetherUnlessABlockIsSlow) {
  start_save({kNewKey, kOtherKey});
  const uint64_t saved = rig.owner(0).report(rig.now()).saved_puts;
  rig.hold_next_pull();
  rig.request(protocol::Commit{
      .deadline = rig.now() + 5s,
      .slots = {{reservation(0).slot, kNewKey}, {reservation(1).slot, kOtherKey}}});
  rig.pass(1ms);
  EXPECT_EQ(rig.owner(0).report(rig.now()).saved_puts, saved);
  rig.pass(100ms);
  EXPECT_EQ(rig.owner(0).report(rig.now()).saved_puts, saved + 1);
}

TEST_F(Saves, OneThatLeavesAValuePinsItAndKeepsNoBytesOfItsOwn) {
  EXPECT_EQ(put_if_absent(/*pin=*/true), WriteOutcome::kAlreadyThere);
  for (const size_t host : {0, 1}) {
    EXPECT_EQ(saved_copy(rig, host)->value.id, first);
    EXPECT_TRUE(saved_copy(rig, host)->pinned);
    EXPECT_EQ(rig.owner(host).copies().size(), 1);
  }
}

TEST_F(Saves, OneThatFindsAPinnedCopyBadWaitsForItsRepair) {
  ASSERT_EQ(put_if_absent(/*pin=*/true), WriteOutcome::kAlreadyThere);
  rig.fail_checks(1, 1);
  EXPECT_EQ(put_if_absent(/*pin=*/false), WriteOutcome::kAlreadyThere);
  EXPECT_EQ(damaged_copies(1), 1);
  EXPECT_EQ(saved_copy(rig, 1)->value.id, first);
}

TEST_F(Saves, AReadIsToAskAgainForACopyThatProvesBadWhileItWaits) {
  const SlotId slot = saved_copy(rig, 0)->slot;
  rig.set_latency(0, 300ms);
  rig.request(protocol::Read{{}, rig.now() + 5s, protocol::ReadMode::kEach, kMiB, {kNewKey, kKey}});
  rig.pass(1ms);
  rig.fail_checks(0, 1);
  rig.request(protocol::Damaged{.slot = slot});
  rig.pass(400ms);
  ASSERT_EQ(damaged_copies(0), 1);
  EXPECT_EQ(std::get<protocol::ReadDone>(rig.reply().value()).results.at(1).status,
            ReadStatus::kNextRound);
}

TEST_F(Saves, TheirChecksWaitBehindARecheck) {
  ASSERT_TRUE(rig.put_and_get({1, 1}));
  const Incarnation asker = first.writer;
  const owner::Copy& other = *std::ranges::find(rig.owner(1).copies().by_slot(), Digest{1, 1},
                                                [](auto& copy) { return copy.value.key; });
  const WriteId suspected = other.value.id;
  const auto tell = [&](const protocol::PeerNote& note) {
    rig.owner(1).on_note(asker, encode(note), rig.now());
  };
  tell(protocol::Verify{.key = kKey, .value = first, .sender = asker});
  tell(protocol::Suspect{other.value.key, suspected, asker});
  rig.fail_checks(1, 1);  // Whichever copy is read first is condemned.
  rig.owner(1).poll(rig.now());
  rig.set_full(true);  // So that no repair brings it back.
  rig.pass(1ms);
  EXPECT_EQ(rig.owner(1).copies().peek(suspected), nullptr);
  EXPECT_NE(rig.owner(1).copies().peek(first), nullptr);
}

// The Forget stands for one that was sent before a late Saved arrived, and published a new copy.
TEST(DismissedHolders, AreToldOfTheValuesEndThoughTheyHaveGivenUpTheirGrant) {
  Rig rig;
  const owner::Copy copy = *saved_copy(rig, 1);
  const Incarnation holder = rig.owner(1).report(rig.now()).incarnation;
  const auto send = [&](const owner::MasterLinks::Request& body) {
    const protocol::ShardRequest request{shard_of(kKey, 2), holder, copy.grant, body};
    EXPECT_TRUE(rig.frontend().on_batch(LinkId{2}, encode(protocol::ToMaster{request}), rig.now()));
    rig.pass(1ms);
  };
  rig.owner(1).leave();  // Or the repair would make it a holder again.
  rig.pass(1s);
  send(protocol::Disown{{holder, 1000}, kKey, copy.value.id});
  send(protocol::Forget{kKey, copy.value.id});
  rig.pass(100ms);
  ASSERT_EQ(rig.owner(1).copies().peek(copy.value.id)->role, owner::Role::kCached);

  rig.request(protocol::Erase{.deadline = rig.now() + 5s, .keys = {kKey}});
  rig.pass(100ms);
  ASSERT_EQ(std::get<protocol::WriteDone>(rig.reply().value()).outcomes[0], WriteOutcome::kApplied);
  EXPECT_EQ(rig.owner(1).copies().peek(copy.value.id), nullptr);
}

}  // namespace
}  // namespace poolkv
