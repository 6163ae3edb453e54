#include "owner/space/placement/placer.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <map>

#include "base/bytes.h"

namespace poolkv::owner {
namespace {

constexpr Incarnation kSelf{1};
constexpr protocol::Room kFull{.surplus_bytes = 0, .victim_age = 1};

class Writer {
 public:
  Writer(uint32_t owners, uint64_t pool_bytes) : placer(pool_bytes, random_) {
    for (uint32_t number = 1; number <= owners; ++number) {
      live.push_back(Incarnation{number});
    }
  }

  // Gives the other holder. Owners that have no entry in `rooms` are just full.
  Incarnation write(uint64_t bytes) {
    for (const Incarnation owner : placer.probes_for(bytes, live, kSelf)) {
      probes += 1;
      placer.on_answer(owner, rooms.contains(owner) ? rooms[owner] : kFull);
    }
    const Incarnation holder = *placer.choose(live, [](Incarnation each) { return each != kSelf; });
    placer.note_sent(holder, bytes);
    return holder;
  }

  Placer placer;
  std::vector<Incarnation> live;
  std::map<Incarnation, protocol::Room> rooms;
  int probes = 0;

 private:
  Random random_{1};
};

TEST(Placer, ALongSaveGoesToWhoeverHasRoomJustNow) {
  Writer writer(8, kGiB);
  for (const uint32_t number : {5, 2, 8, 7}) {
    writer.rooms = {{Incarnation{number}, {.surplus_bytes = 40 * kMiB, .victim_age = 1}}};
    EXPECT_EQ(writer.write(32 * kMiB), Incarnation{number});
  }
}

TEST(Placer, AmongFullOwnersItPrefersTheOneWithTheOldestValues) {
  Writer writer(8, kGiB);
  writer.rooms[Incarnation{4}] = {.victim_age = 1.5};
  EXPECT_EQ(writer.write(32 * kMiB), Incarnation{4});
}

// The pools are full, and each evicts its oldest value for a new one.
TEST(Placer, SharesFollowThePoolsSizes) {
  constexpr int kLifetime = 600;  // In puts, which is what the four pools hold together.
  constexpr int kPuts = 50 * kLifetime;
  constexpr Incarnation kLarge{2};
  Writer writer(5, kGiB);
  std::map<Incarnation, std::deque<int>> saved_at;
  for (const Incarnation owner : std::span(writer.live).subspan(1)) {
    saved_at[owner].resize(owner == kLarge ? 300 : 100);
  }
  double share = 0;
  for (int put = 0; put < kPuts; ++put) {
    for (const auto& [owner, times] : saved_at) {
      writer.rooms[owner] = {.victim_age = static_cast<float>(put - times.front()) / kLifetime};
    }
    const Incarnation holder = writer.write(10 * kMiB);
    saved_at[holder].pop_front();
    saved_at[holder].push_back(put);
    share += holder == kLarge ? 1.0 / kPuts : 0;
  }
  EXPECT_NEAR(share, 0.5, 0.02);
}

TEST(Placer, AnEmptyOwnerGetsMoreThanItsShareButIsNotBuried) {
  constexpr int kPuts = 200'000;
  Writer writer(600, 64 * kGiB);
  writer.rooms[Incarnation{300}] = {.surplus_bytes = 63 * kGiB};
  int received = 0;
  for (int put = 0; put < kPuts; ++put) {
    received += writer.write(kMiB) == Incarnation{300} ? 1 : 0;
  }
  EXPECT_GT(received, 2 * kPuts / 600);
  EXPECT_LT(received, 5 * kPuts / 600);
  EXPECT_LT(writer.probes, kPuts / 10);
}

TEST(Placer, ChoosesOnlyAmongTheLiveAndAllowed) {
  Writer writer(20, kGiB);
  writer.rooms[Incarnation{2}] = {.surplus_bytes = kGiB};
  ASSERT_EQ(writer.write(32 * kMiB), Incarnation{2});
  std::erase(writer.live, Incarnation{2});
  EXPECT_NE(writer.write(0), Incarnation{2});
  const auto only_one = [](Incarnation owner) { return owner == Incarnation{17}; };
  EXPECT_EQ(writer.placer.choose(writer.live, only_one), Incarnation{17}) << "it was not probed";
  EXPECT_EQ(writer.placer.choose(writer.live, [](Incarnation) { return false; }), std::nullopt);
}

TEST(Placer, AWriterHoldsItsPutsUntilTheyCrowdItsPoolAndOthersHaveMoreRoom) {
  Writer writer(8, kGiB);
  writer.rooms[Incarnation{3}] = {.surplus_bytes = 60 * kMiB, .victim_age = 1};
  writer.write(32 * kMiB);
  EXPECT_TRUE(writer.placer.should_hold_locally(kGiB / 2, kFull));
  EXPECT_FALSE(writer.placer.should_hold_locally(kGiB * 3 / 4, kFull));
  EXPECT_TRUE(writer.placer.should_hold_locally(kGiB * 3 / 4, {.surplus_bytes = kGiB / 5}));
}

TEST(Placer, RoomDoesNotOutweighADrawbackAndTheOwnerNextToAZoneGetsOnlyItsShare) {
  Writer writer(60, 64 * kGiB);
  writer.rooms[Incarnation{2}] = {.surplus_bytes = 32 * kGiB};
  writer.write(kGiB);
  std::map<Incarnation, int> chosen;
  for (int put = 0; put < 4000; ++put) {
    ++chosen[*writer.placer.choose(
        writer.live, [](Incarnation) { return true; },
        [](Incarnation owner) { return raw(owner) <= 20 ? 1U : 0U; })];
  }
  ASSERT_EQ(chosen.size(), 40);
  EXPECT_EQ(chosen.begin()->first, Incarnation{21});
  for (const auto& [owner, puts] : chosen) {
    EXPECT_LT(puts, 200) << raw(owner);
  }
}

}  // namespace
}  // namespace poolkv::owner
