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

TEST_F(RollCallsTest, AVoterIsAwaitedUntilSomeDiskAnswersAtItsAddress) {
  hear("a");
  hear("b");
  EXPECT_THAT(problems(), Contains(HasSubstr("the roll call of a, b waits for the masters c;")));
  EXPECT_THAT(problems(), Contains(HasSubstr("`poolkv recover --data-dir DIR --without c`")));
  hear_empty("c");
  EXPECT_THAT(status().roll_calls, testing::IsEmpty());
}

TEST_F(RollCallsTest, AVoterThatTheRootHasForgottenGoesByItsLabel) {
  for (const char* name : {"a", "b", "c"}) {
    hear(name).groups[0].voters.push_back(founder_id("d"));
  }
  EXPECT_THAT(problems(), Contains(HasSubstr("--without " + label_of(founder_id("d")))));
}

TEST_F(RollCallsTest, NoOrderIsAdvisedOverAMasterThatOnlyTheOperatorKnows) {
  hear("b");
  hear("c");
  survey_.strangers = {"host:7100"};
  EXPECT_THAT(problems(), Not(Contains(HasSubstr("poolkv re"))));
  EXPECT_THAT(problems(), Contains(HasSubstr("the stopped groups lack: a, host:7100")));
}

TEST_F(RollCallsTest, NorOverOneThatOnlyTheOwnersKnow) {
  hear("b");
  hear("c").hearsay = {LogIndex{2}, {{founder_id("b"), "b"}, {new_disk_id("d", 7), "d"}}};
  EXPECT_THAT(problems(), Not(Contains(HasSubstr("poolkv re"))));
}

TEST_F(RollCallsTest, NorIsANewFormat) {
  hear("a");
  hear_empty("b");
  hear_empty("c");
  EXPECT_THAT(problems(), Contains(HasSubstr("poolkv reset")));
  survey_.strangers = {"host:7100"};
  EXPECT_THAT(problems(), Not(Contains(HasSubstr("poolkv re"))));
}

TEST_F(RollCallsTest, NoOrderIsAdvisedThatWouldLeaveAMinority) {
  hear("a");
  EXPECT_THAT(problems(), Contains(HasSubstr("waits for the masters b, c")));
  EXPECT_THAT(problems(), Not(Contains(HasSubstr("poolkv re"))));
}

TEST_F(RollCallsTest, TheLiveOwnersThatHaveNotCheckedInWithThisFleetAreNamed) {
  using enum protocol::OwnerState;
  hear("a");
  hear("b");
  protocol::MasterStatus& answer = hear("c");
  answer.owners = {{{.identity = {"heard"}}},
                   {{.identity = {"live"}}},
                   {{.identity = {"foreign"}}},
                   {{.identity = {"silent"}, .state = kSilent}},
                   {{.identity = {"removed"}, .state = kRemoved}}};
  answer.witnesses.owners = {"heard", "foreign", "removed", "new"};
  answer.strays = {{.name = "foreign", .is_foreign = true}};
  EXPECT_THAT(problems(), Contains(HasSubstr("of c waits for the owners foreign, live;")));
  EXPECT_THAT(problems(), Contains(HasSubstr("--without-owners foreign,live`")));
  EXPECT_THAT(to_json(status()), HasSubstr(R"("fleet": "0000000000000001")"));
}

TEST_F(RollCallsTest, NoOrderIsAdvisedAgainstAnOwnerThatObjects) {
  for (const char* name : {"a", "b"}) {
    protocol::MasterStatus& answer = hear(name);
    answer.groups[0].is_behind = true;
    answer.objectors = {"o"};
  }
  EXPECT_THAT(problems(), Contains(HasSubstr("a disk with what the owners o have seen")));
  EXPECT_THAT(problems(), Not(Contains(HasSubstr("poolkv recover"))));
}

TEST(RollCallText, ANameStaysOneWordInACommand) {
  EXPECT_EQ(command_for({.owners = {"a", "b'; $c"}}),
            R"(poolkv recover --data-dir DIR --without-owners 'a,b'\''; $c')");
}

}  // namespace
}  // namespace poolkv::admin
