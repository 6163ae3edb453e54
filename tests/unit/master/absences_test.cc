#include "master/core/membership/absences.h"

#include <gmock/gmock.h>

namespace poolkv::master {
namespace {

using testing::HasSubstr;

// The masters a and b have restarted, and a waits for c.
class AbsencesTest : public testing::Test {
 protected:
  Absences absences() const { return {own_, stoppage_, listed_, removed_, excused_}; }

  std::string refusal(const protocol::RecoveryOrder& order) const {
    const Result<> checked = absences().check(order);
    return checked ? "" : checked.error().message;
  }

  void expect_that_d_must_be_named() const {
    EXPECT_THAT(refusal({.masters = {"c"}}), HasSubstr("add --without d"));
    EXPECT_EQ(refusal({.masters = {"c", "d"}}), "");
  }

  const MasterId a_ = founder_id("a");
  const MasterId b_ = founder_id("b");
  const MasterId c_ = founder_id("c");
  const MasterId d_ = new_disk_id("d", 7);
  protocol::MasterStatus own_{
      .name = "a", .masters = {{a_, "a"}, {b_, "b"}, {c_, "c"}}, .owners = {{{.identity = {"o"}}}}};
  consensus::Stoppage stoppage_{
      .waiting = 1, .awaited = {c_}, .linked = {a_, b_}, .unheard = {c_}, .to_give_up = {c_}};
  std::vector<protocol::MasterInfo> listed_;
  std::vector<std::string> removed_;
  std::vector<MasterId> excused_;
};

TEST_F(AbsencesTest, TheOrderThatIsAdvisedIsTaken) {
  stoppage_.awaited_owners = {"o"};
  const protocol::RollCall call = absences().roll_call();
  EXPECT_EQ(call.awaited, (protocol::Awaited{{"c"}, {"o"}}));
  EXPECT_TRUE(call.can_be_excused);
  EXPECT_EQ(refusal({{"c"}, {"o"}}), "");
}

TEST_F(AbsencesTest, AMistakenNameIsRefused) {
  EXPECT_THAT(refusal({.masters = {"c", "e"}}), HasSubstr("no master named 'e'"));
  EXPECT_THAT(refusal({{"c"}, {"p"}}), HasSubstr("no owner named 'p'"));
  EXPECT_THAT(refusal({.masters = {"b", "c"}}), HasSubstr("b answers"));
}

TEST_F(AbsencesTest, APredecessorCanBeGivenUpWhileItsSuccessorAnswersElsewhere) {
  stoppage_.linked.push_back(own_.masters[2].id = new_disk_id("c", 7));
  stoppage_.unheard.clear();
  EXPECT_EQ(refusal({.masters = {"c"}}), "");
}

TEST_F(AbsencesTest, AVoterThatTheRootHasForgottenIsGivenUpByItsNameOrItsLabel) {
  stoppage_.awaited.push_back(d_);
  EXPECT_THAT(refusal({.masters = {"c"}}), HasSubstr("add --without " + label_of(d_)));
  EXPECT_EQ(refusal({.masters = {"c", label_of(d_)}}), "");
  EXPECT_EQ(refusal({.masters = {"c", "d"}}), "");
}

TEST_F(AbsencesTest, NoOrderPassesOverAMasterThatMayHaveGainedAVoteUnseen) {
  own_.masters.push_back({d_, "d"});
  stoppage_.unheard.push_back(d_);
  expect_that_d_must_be_named();
}

TEST_F(AbsencesTest, NorOverOneThatOnlyTheCommandLineKnows) {
  listed_ = {{founder_id("d"), "d"}};
  expect_that_d_must_be_named();
  EXPECT_FALSE(absences().roll_call().can_be_excused);
}

TEST_F(AbsencesTest, NorOverOneThatOnlyTheOwnersKnow) {
  own_.hearsay.masters = {{d_, "d"}};
  expect_that_d_must_be_named();
  EXPECT_FALSE(absences().roll_call().can_be_excused);
}

TEST_F(AbsencesTest, NorOverADiskThatAnOwnerHears) {
  own_.witnesses.heard = {{a_, "o"}, {c_, "o"}};
  EXPECT_THAT(refusal({{"c"}, {"o"}}), HasSubstr("the owner o still hears c"));
}

TEST_F(AbsencesTest, ARemovedMasterOnTheCommandLineIsNamedInTheAdvice) {
  listed_ = {{founder_id("d"), "d"}};
  removed_ = {"d"};
  expect_that_d_must_be_named();
  EXPECT_EQ(absences().roll_call(), (protocol::RollCall{"a", {{"c", "d"}}, true}));

  own_.hearsay.masters = {{d_, "d"}};  // It has been added again.
  EXPECT_FALSE(absences().roll_call().can_be_excused);
}

TEST_F(AbsencesTest, NoOrderLeavesAMinority) {
  stoppage_.to_give_up.clear();
  EXPECT_FALSE(absences().roll_call().can_be_excused);
  EXPECT_THAT(refusal({.masters = {"c"}}), HasSubstr("lack most of their disks"));
}

TEST_F(AbsencesTest, NoOrderIsTakenForGroupsThatAreLostAlready) {
  stoppage_ = {.waiting = 1, .linked = {a_, new_disk_id("b", 7), new_disk_id("c", 7)}, .lost = 1};
  EXPECT_THAT(refusal({.masters = {"b", "c"}}), HasSubstr("format the fleet anew"));
  stoppage_.waiting = 0;  // This master has not restarted, and so calls no roll.
  EXPECT_THAT(refusal({.masters = {"b", "c"}}), HasSubstr("format the fleet anew"));
}

TEST_F(AbsencesTest, NoOrderIsAdvisedAgainstAnOwnerThatObjects) {
  stoppage_.outdated = 1;
  own_.objectors = {"o"};
  EXPECT_EQ(absences().roll_call(), (protocol::RollCall{"a", {{"c"}, {}, {"o"}}, false}));
}

TEST_F(AbsencesTest, NoOrderIsAdvisedToAMasterThatTheOthersIgnore) {
  stoppage_.is_ignored = true;
  EXPECT_THAT(refusal({.masters = {"c"}}), HasSubstr("a copy of one that is in use"));
  EXPECT_FALSE(absences().roll_call().can_be_excused);
}

TEST_F(AbsencesTest, ALaterOrderAddsToAnEarlierOne) {
  excused_ = {vacant_id("c")};
  stoppage_.awaited.clear();
  stoppage_.awaited_owners = {"o"};
  EXPECT_EQ(absences().roll_call().awaited, (protocol::Awaited{.owners = {"o"}}));
  EXPECT_EQ(refusal({.owners = {"o"}}), "");
}

}  // namespace
}  // namespace poolkv::master
