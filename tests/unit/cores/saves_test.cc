// Writes that find a value in place, and the grants of holders that come off its record.
#include <gtest/gtest.h>

#include "unit/cores/rig.h"

namespace poolkv {
namespace {

using protocol::ReadStatus;
using protocol::WriteOutcome;

constexpr Digest kKey{};  // The rig has saved it.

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

  ReadStatus probe() {
    rig.request(protocol::Read{{}, rig.now() + 5s, protocol::ReadMode::kProbeCopies, 0, {kKey}});
    rig.pass(1ms);
    return std::get<protocol::ReadDone>(rig.reply().value()).results.at(0).status;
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

TEST_F(Saves, AProbeReadsBothCopies) {
  for (const size_t host : {0, 1}) {
    EXPECT_EQ(probe(), ReadStatus::kPresent);
    rig.fail_checks(host, 1);
    EXPECT_EQ(probe(), ReadStatus::kDegraded);
    EXPECT_EQ(damaged_copies(host), 1);
    rig.pass(5s);
  }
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
TEST(FormerHolders, AreToldOfTheValuesEndThoughTheyHaveGivenUpTheirGrant) {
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
