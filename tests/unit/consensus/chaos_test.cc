// Rounds of random faults. After each, the fleet must settle by itself.
// POOLKV_SEEDS=FIRST:COUNT runs other seeds than the usual ones.
#include <gtest/gtest.h>

#include "unit/consensus/fleet.h"

namespace poolkv::consensus {
namespace {

constexpr int kGroups = 2;

class Chaos {
 public:
  explicit Chaos(uint64_t seed)
      : voters_(seed % 3 == 0 ? 5 : 3),
        fleet_(seed, voters_ + static_cast<int>(seed % 4), kGroups, voters_) {}

  // The first thing that went wrong, if any.
  std::string run() {
    for (int round = 0; round < 3; ++round) {
      // Disks may lose what they synced only on a minority of any group.
      unlucky_ = {pick(), pick()};
      fleet_.set_writing(true);
      for (int fault = 0; fault < 14; ++fault) {
        inject();
        fleet_.run(Duration(fleet_.random().below(fault % 2 == 0 ? 1'000'000'000 : 100'000'000)));
      }
      fleet_.heal();
      fleet_.set_writing(false);
      if (!settles()) {
        const std::string& violation = fleet_.history().violation;
        return violation.empty() ? "it did not settle" + fleet_.describe() : violation;
      }
    }
    return "";
  }

  const Fleet& fleet() const { return fleet_; }

 private:
  int pick() { return static_cast<int>(fleet_.random().below(fleet_.size())); }
  GroupId pick_group() { return GroupId(fleet_.random().below(kGroups)); }

  void inject() {
    const int victim =
        fleet_.random().below(2) == 0 ? fleet_.sure_leader(pick_group()).value_or(0) : pick();
    switch (fleet_.random().below(13)) {
      case 0:
        return fleet_.crash(victim);
      case 1:
        fleet_.crash(victim);
        return fleet_.start(victim);
      case 2:
      case 3:
        return spoil_a_disk();
      case 4:
        return fleet_.isolate(victim);
      case 5:
        return fleet_.cut(pick(), victim);
      case 6:
        fleet_[victim].is_paused = true;
        return;
      case 7:
        fleet_[victim].is_disk_stalled = fleet_.random().below(2) == 0;
        return fleet_[victim].disk.set_full(!fleet_[victim].is_disk_stalled);
      case 8:
        return fleet_.set_weather(0.2 * fleet_.random().fraction(), 1s);
      case 9:
        return move_a_group();
      case 10:
        return fleet_.random().below(3) == 0 ? cut_the_power() : fleet_.cut(victim, pick());
      default:
        return fleet_.heal();
    }
  }

  void spoil_a_disk() {
    const int victim = unlucky_[fleet_.random().below(voters_ / 2)];
    fleet_.crash(victim);
    MemoryDisk& disk = fleet_[victim].disk;
    if (fleet_.random().below(3) == 0) {
      disk.corrupt(fleet_.random());
    } else {
      std::swap(disk, old_disks_[victim]);  // The first time, an empty one.
    }
    fleet_.start(victim);
  }

  // A master that has failed as a leader again and again is held down, by design. So the groups may
  // take longer to go back to their first voters, but for nothing else.
  bool settles() {
    const auto is_in_order = [&] {
      wipe_retired_disks();
      return fleet_.is_in_place();
    };
    return fleet_.run_until(is_in_order) &&
           fleet_.run_until([&] { return is_in_order() && fleet_.is_settled(); },
                            Fitness::kLongestHoldDown);
  }

  // An old disk may be from before one that has succeeded it. The guide then asks for this.
  void wipe_retired_disks() {
    for (int master = 0; master < fleet_.size(); ++master) {
      if (fleet_.status(master).is_retired) {
        fleet_.crash(master);
        fleet_[master].disk = {};
        fleet_.start(master);
      }
    }
  }

  void move_a_group() {
    std::vector<int> voters;
    while (std::ssize(voters) < voters_) {
      if (const int master = pick(); std::ranges::count(voters, master) == 0) {
        voters.push_back(master);
      }
    }
    fleet_.place(pick_group(), voters);
  }

  void cut_the_power() {
    for (int master = 0; master < fleet_.size(); ++master) {
      fleet_.crash(master);
    }
    fleet_.heal();
  }

  const int voters_;
  Fleet fleet_;
  std::array<int, 2> unlucky_{};
  std::map<int, MemoryDisk> old_disks_;
};

TEST(Chaos, NothingCommittedIsLostAndTheFleetAlwaysSettles) {
  unsigned long first = 1;
  unsigned long count = 100;
  if (const char* seeds = std::getenv("POOLKV_SEEDS")) {
    ASSERT_EQ(std::sscanf(seeds, "%lu:%lu", &first, &count), 2);
  }
  for (uint64_t seed = first; seed < first + count; ++seed) {
    EXPECT_EQ(Chaos(seed).run(), "") << "seed " << seed;
  }
}

TEST(Chaos, ASeedReplaysExactly) {
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    Chaos first(seed);
    Chaos second(seed);
    first.run();
    second.run();
    EXPECT_EQ(first.fleet().elapsed(), second.fleet().elapsed());
    EXPECT_EQ(first.fleet().history().groups, second.fleet().history().groups);
  }
}

}  // namespace
}  // namespace poolkv::consensus
