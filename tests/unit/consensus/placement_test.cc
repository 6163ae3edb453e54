#include "consensus/membership/placement.h"

#include <gmock/gmock.h>

namespace poolkv::consensus {
namespace {

using testing::ElementsAre;

class PlacementTest : public testing::Test {
 protected:
  // The members after each change, as the counts of voters and of learners.
  std::vector<std::pair<size_t, size_t>> steps(std::vector<MasterId> voters,
                                               std::vector<MasterId> placed,
                                               const std::vector<MasterId>& keeping_up) {
    Membership members{std::move(voters)};
    const GroupPlacement placement{std::move(placed)};
    std::vector<std::pair<size_t, size_t>> sizes;
    while (const auto change = next_change(members, placement, a_, keeping_up)) {
      members.apply(*change);
      sizes.emplace_back(members.voters.size(), members.learners.size());
    }
    return sizes;
  }

  const MasterId a_ = founder_id("a");
  const MasterId b_ = founder_id("b");
  const MasterId c_ = founder_id("c");
  const MasterId new_c_ = new_disk_id("c", 7);
};

TEST_F(PlacementTest, AnotherMasterVotesBeforeTheOneThatItReplacesGoes) {
  const MasterId d = founder_id("d");
  EXPECT_THAT(steps({a_, b_, c_}, {a_, b_, d}, {a_, b_, d}),
              ElementsAre(std::pair(3, 1), std::pair(4, 0), std::pair(3, 1), std::pair(3, 0)));
}

TEST_F(PlacementTest, APredecessorKeepsItsVoteUntilItsSuccessorSharesItAndLeavesLast) {
  for (const MasterId other : {b_, c_}) {
    EXPECT_THAT(steps({a_, b_, c_}, {a_, b_, new_c_}, {a_, other, new_c_}),
                ElementsAre(std::pair(3, 1), std::pair(4, 0), std::pair(3, 1), std::pair(3, 0)));
  }
}

TEST_F(PlacementTest, APredecessorKeepsItsVoteWhileItsSuccessorLags) {
  EXPECT_THAT(steps({a_, b_, c_}, {a_, b_, new_c_}, {a_, b_, c_}), ElementsAre(std::pair(3, 1)));
}

TEST_F(PlacementTest, TwoSuccessionsTakeTurns) {
  const MasterId new_b = new_disk_id("b", 7);
  for (const auto& [voters, learners] :
       steps({a_, b_, c_}, {a_, new_b, new_c_}, {a_, b_, c_, new_b, new_c_})) {
    EXPECT_THAT(voters, testing::AnyOf(3, 4));
  }
}

TEST_F(PlacementTest, NothingElseChangesWhileAVoteIsShared) {
  const MasterId d = founder_id("d");
  EXPECT_THAT(steps({a_, b_, c_, new_c_}, {a_, d, new_c_}, {a_, b_}),
              ElementsAre(std::pair(3, 1), std::pair(3, 2), std::pair(3, 1)));
  const MasterId new_a = new_disk_id("a", 7);
  EXPECT_THAT(steps({a_, b_, c_, new_a}, {new_a, b_, d}, {a_, b_, new_a}), testing::IsEmpty());
}

TEST_F(PlacementTest, OneSuccessorsVoteLetsNoOtherVoterGo) {
  for (const MasterId lagging : {new_disk_id("b", 7), founder_id("d")}) {
    for (const auto& [voters, learners] :
         steps({a_, b_, c_}, {a_, lagging, new_c_}, {a_, b_, c_, new_c_})) {
      EXPECT_GE(voters, 3);
    }
  }
}

TEST_F(PlacementTest, NoSuccessionLeavesALoneVoter) {
  EXPECT_THAT(steps({a_, c_}, {a_, new_c_}, {a_, c_, new_c_}),
              ElementsAre(std::pair(2, 1), std::pair(3, 0), std::pair(2, 1), std::pair(2, 0)));
}

}  // namespace
}  // namespace poolkv::consensus
