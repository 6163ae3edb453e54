#include <gtest/gtest.h>

#include "unit/cores/rig.h"

namespace poolkv {
namespace {

using owner::Allegiance;
using protocol::Affiliation;
using protocol::FleetId;

constexpr FleetId kOurs{1};
constexpr FleetId kTheirs{2};
constexpr Time kStart{1s};
constexpr Time kLater = kStart + 2 * Allegiance::kRootGoneAfter;

// Of three masters, on links 1 to 3.
Allegiance joined() {
  Allegiance allegiance;
  allegiance.on_affiliation(LinkId{1}, {kOurs, true}, kStart);
  allegiance.choose(kStart);
  allegiance.set_master_count(3);
  return allegiance;
}

void tell(Rig& rig, LinkId link, const protocol::FromMaster& message) {
  ASSERT_TRUE(rig.owner(0).on_master_batch(link, encode(message), rig.now()));
}

TEST(Allegiance, GoesToTheSameFleetInWhateverOrderTheMastersAreHeard) {
  const std::array<Affiliation, 4> masters{{{kOurs, true}, {kOurs}, {kTheirs, true}, {}}};
  std::array<size_t, 4> order{0, 1, 2, 3};
  do {
    Allegiance allegiance;
    for (size_t link = 0; link < order.size(); ++link) {
      allegiance.on_affiliation(LinkId{link + 1}, masters[order[link]], kStart);
      EXPECT_FALSE(allegiance.is_own(LinkId{link + 1}));
    }
    ASSERT_TRUE(allegiance.choose(kStart));
    for (size_t link = 0; link < order.size(); ++link) {
      EXPECT_EQ(allegiance.is_own(LinkId{link + 1}), masters[order[link]].fleet == kOurs);
    }
  } while (std::ranges::next_permutation(order).found);
}

TEST(Allegiance, OutlastsItsRootWhileTheOtherFleetHasAMinorityOfTheMasters) {
  Allegiance allegiance = joined();
  allegiance.on_link_down(LinkId{1});
  allegiance.on_affiliation(LinkId{3}, {kTheirs, true}, kLater);
  EXPECT_FALSE(allegiance.is_replaced(kLater));
  allegiance.on_affiliation(LinkId{2}, {kTheirs}, kLater);
  EXPECT_TRUE(allegiance.is_replaced(kLater));
}

TEST(Allegiance, HoldsWhileItsOwnRootAnswers) {
  Allegiance allegiance = joined();
  allegiance.on_affiliation(LinkId{1}, {kOurs, true}, kLater);
  allegiance.on_affiliation(LinkId{2}, {kTheirs}, kLater);
  allegiance.on_affiliation(LinkId{3}, {kTheirs, true}, kLater);
  EXPECT_FALSE(allegiance.is_replaced(kLater + 1s));
}

TEST(Allegiance, AnOwnerTakesNothingFromAMasterOfAnotherFleetOrOfNone) {
  for (const FleetId fleet : {kTheirs, FleetId{}}) {
    Rig rig;
    rig.owner(0).on_link_up(LinkId{2}, rig.now());
    tell(rig, LinkId{2}, Affiliation{fleet});
    tell(rig, LinkId{2}, protocol::Leading{GroupId{1}, Term{99}});
    tell(rig, LinkId{2}, protocol::FleetUpdate{.version = LogIndex{99}, .changed = {{{"0"}}}});
    rig.owner(0).on_link_down(LinkId{2}, rig.now());
    rig.pass(2s);
    EXPECT_TRUE(rig.owner(0).is_ready(rig.now()));
  }
}

TEST(Allegiance, AnOwnerStopsServingAtOnceWhenItsMasterFoundsAnotherFleet) {
  Rig rig;
  tell(rig, LinkId{1}, Affiliation{kTheirs});
  EXPECT_TRUE(rig.is_replaced(0));
  EXPECT_FALSE(rig.owner(0).is_ready(rig.now()));
  rig.pass(1s);
  EXPECT_FALSE(rig.owner(0).is_ready(rig.now()));
}

TEST(Allegiance, AMasterServesNoOwnerOfAnotherFleet) {
  Rig rig;
  Bytes batch = encode(protocol::ToMaster{protocol::CheckIn{kTheirs}});
  encode(protocol::ToMaster{protocol::Heartbeat{
             .report = {.incarnation = Incarnation{1}, .puts = 77}}},
         batch);
  ASSERT_TRUE(rig.frontend().on_batch(LinkId{1}, batch, rig.now()));
  rig.master().poll(rig.now());
  const protocol::MasterStatus status = rig.master().status(rig.now());
  EXPECT_NE(status.owners.at(0).report.puts, 77);
  EXPECT_EQ(status.strays, (std::vector<protocol::StrayOwner>{{"0", true}}));
}

}  // namespace
}  // namespace poolkv
