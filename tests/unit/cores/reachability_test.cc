#include "owner/core/peers/reachability.h"

#include <gtest/gtest.h>

#include <functional>

namespace poolkv::owner {
namespace {

constexpr size_t kRoundsOfAMinute = 30;

// A fleet whose owners exchange probes only with those on their own side.
class SplitFleet {
 public:
  using SideOf = std::function<size_t(size_t owner)>;

  explicit SplitFleet(size_t size) : owners_(size) {}

  // Gives how many were cut off after each round.
  std::vector<size_t> run(size_t rounds, const SideOf& side_of) {
    std::vector<size_t> counts(rounds);
    for (size_t& count : counts) {
      for (size_t self = 0; self < owners_.size(); ++self) {
        for (const Incarnation peer : owners_[self].begin_round(peers_of(self), random_)) {
          ++probes;
          if (side_of(raw(peer)) == side_of(self)) {
            owners_[self].on_answer(peer);
          }
        }
        count += is_cut_off(self) ? 1 : 0;
      }
    }
    return counts;
  }

  bool is_cut_off(size_t owner) const { return owners_[owner].is_cut_off(); }

  size_t probes = 0;

 private:
  std::vector<Incarnation> peers_of(size_t self) const {
    std::vector<Incarnation> peers;
    for (size_t peer = 0; peer < owners_.size(); ++peer) {
      peers.push_back(static_cast<Incarnation>(peer));
    }
    std::erase(peers, static_cast<Incarnation>(self));
    return peers;
  }

  Random random_{1};
  std::vector<Reachability> owners_;
};

size_t all_together(size_t /*owner*/) {
  return 0;
}

TEST(Reachability, ASoundFleetSendsOneProbeForEachOwnerAndRound) {
  SplitFleet fleet(600);
  EXPECT_EQ(fleet.run(10, all_together), std::vector<size_t>(10));
  EXPECT_EQ(fleet.probes, 10 * 600);
}

TEST(Reachability, FortyOwnersThatReachOnlyEachOtherAreCutOffUntilTheirSwitchIsBack) {
  SplitFleet fleet(600);
  const auto side_of = [](size_t owner) { return owner < 40 ? 1 : 0; };
  fleet.run(10, side_of);
  EXPECT_EQ(fleet.run(kRoundsOfAMinute, side_of), std::vector<size_t>(kRoundsOfAMinute, 40));
  for (size_t owner = 0; owner < 40; ++owner) {
    EXPECT_TRUE(fleet.is_cut_off(owner));
  }
  EXPECT_EQ(fleet.run(2, all_together).back(), 0);
}

TEST(Reachability, ADeadCardCutsOffItsOwnerAlone) {
  for (const size_t size : {3, 4, 600}) {
    SplitFleet fleet(size);
    EXPECT_EQ(fleet.run(10, [](size_t owner) { return owner == 1 ? 1 : 0; }).back(), 1);
    EXPECT_TRUE(fleet.is_cut_off(1));
  }
}

TEST(Reachability, NeitherHalfIsCutOff) {
  const std::vector<size_t> none(kRoundsOfAMinute);
  for (const size_t size : {4, 5, 128, 600}) {
    const auto by_age = [&](size_t owner) { return 2 * owner / size; };
    EXPECT_EQ(SplitFleet(size).run(kRoundsOfAMinute, by_age), none);
    EXPECT_EQ(SplitFleet(size).run(kRoundsOfAMinute, [](size_t owner) { return owner % 2; }), none);
  }
}

TEST(Reachability, AnOwnerWithoutPeersIsNotCutOff) {
  EXPECT_EQ(SplitFleet(1).run(10, all_together).back(), 0);
}

}  // namespace
}  // namespace poolkv::owner
