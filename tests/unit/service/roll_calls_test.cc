// What the status says of masters that wait, and when it advises an order.
#include <gmock/gmock.h>

#include "admin/json.h"
#include "admin/roll_call_text.h"
#include "base/master_id.h"

namespace poolkv::admin {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::Not;

// The masters a, b and c have restarted. The fleet has only its root.
class RollCallsTest : public testing::Test {
 protected:
  protocol::MasterStatus& hear(const std::string& name) {
    const std::vector voters{founder_id("a"), founder_id("b"), founder_id("c")};
    return survey_.answers.emplace_back(
        protocol::MasterStatus{.name = name,
                               .id = founder_id(name),
                               .version = LogIndex{1},
                               .masters = {{voters[0], "a"}, {voters[1], "b"}, {voters[2], "c"}},
                               .fleet = protocol::FleetId{1},
                               .groups = {{.is_intact = true, .last = {Term{2}}, .voters = voters}},
                               .shard_map = {voters}});
  }

  void hear_empty(const std::string& name) {
    survey_.answers.push_back({.name = name, .id = new_disk_id(name, 7)});
  }

  FleetStatus status() const { return combine(survey_.answers, survey_.strangers); }
  std::vector<std::string> problems() const { return status().problems(); }

  Survey survey_;
};

TEST_F(RollCallsTest, MastersThatWaitForTheSameShareASentence) {
  hear("b").roll_call = protocol::RollCall{"b", {{"c"}, {"o", "p"}}, true};
  hear("a").roll_call = protocol::RollCall{"a", {{"c"}, {"o", "p"}}, true};
  EXPECT_THAT(
      problems(),
      Contains(HasSubstr("the roll call of a, b waits for the masters c and the owners o, p;")));
  EXPECT_THAT(
      problems(),
      Contains(HasSubstr("`poolkv recover --data-dir DIR --without c --without-owners o,p`")));
  EXPECT_THAT(to_json(status()), HasSubstr(R"("fleet": "0000000000000001")"));
}

TEST_F(RollCallsTest, ThereIsNoneWhileEveryGroupHasALeader) {
  hear("a").roll_call = protocol::RollCall{"a", {{"b"}, {"o", "p"}}, true};
  hear("b").groups[0].has_leader = true;
  EXPECT_THAT(problems(), Not(Contains(HasSubstr("roll call"))));
}

TEST_F(RollCallsTest, OwnersThatAreAwaitedMayOnlyLackAnAddress) {
  protocol::MasterStatus& answer = hear("a");
  answer.roll_call = protocol::RollCall{"a", {.owners = {"o"}}, true};
  EXPECT_THAT(problems(), Contains(HasSubstr("lack a master's new address")));
  answer.roll_call = protocol::RollCall{"a", {.masters = {"b"}}, true};
  EXPECT_THAT(problems(), Not(Contains(HasSubstr("new address"))));
}

TEST_F(RollCallsTest, NoOrderIsAdvisedOverAMasterThatOnlyTheOperatorKnows) {
  hear("b").roll_call = protocol::RollCall{"b", {{"a"}}, true};
  hear("c");
  survey_.strangers = {"host:7100"};
  EXPECT_THAT(problems(), Not(Contains(HasSubstr("poolkv re"))));
  EXPECT_THAT(problems(), Contains(HasSubstr("the stopped groups lack: a, host:7100")));
}

TEST_F(RollCallsTest, NorOverOneThatOnlyAnotherMastersOwnersKnow) {
  hear("b").roll_call = protocol::RollCall{"b", {{"a"}}, true};
  hear("c").hearsay = {LogIndex{2}, {{founder_id("b"), "b"}, {new_disk_id("d", 7), "d"}}};
  EXPECT_THAT(problems(), Not(Contains(HasSubstr("poolkv re"))));
}

TEST_F(RollCallsTest, NorIsANewFormat) {
  hear("a");
  hear_empty("b");
  hear_empty("c");
  EXPECT_THAT(problems(), Contains(HasSubstr("format the fleet anew")));
  survey_.strangers = {"host:7100"};
  EXPECT_THAT(problems(), Not(Contains(HasSubstr("poolkv re"))));
  EXPECT_THAT(problems(), Not(Contains(HasSubstr("format the fleet anew"))));
}

TEST_F(RollCallsTest, BothSidesOfAForkAreNamed) {
  *hear("c").rivals = {"a"};
  *hear("a").rivals = {"b", "c"};
  hear("b").objectors = {"misled"};
  survey_.answers[1].objectors = {"o", "p"};
  EXPECT_THAT(problems(),
              Contains(HasSubstr(
                  "that of a with the owners misled, and that of b, c with the owners o, p;")));
}

TEST(RollCallText, ANameStaysOneWordInACommand) {
  EXPECT_EQ(command_for({.owners = {"a", "b'; $c"}}),
            R"(poolkv recover --data-dir DIR --without-owners 'a,b'\''; $c')");
}

}  // namespace
}  // namespace poolkv::admin
