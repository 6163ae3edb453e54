#include "master/core/shard_leader/grants.h"

#include <gtest/gtest.h>

#include <bit>
#include <map>
#include <random>
#include <set>

namespace poolkv::master {
namespace {

// Whichever of its two sources each reader uses, and whichever holder wrote the value.
TEST(GrantsTest, NoOwnerSendsMoreThanFourCopiesAndNoWayIsLongerThanTheLogarithm) {
  for (uint32_t replicas = 1; replicas <= 3; ++replicas) {
    protocol::Record record{.value = {.key = {replicas, 7}}};
    std::map<Incarnation, size_t> copies_sent;
    std::map<Incarnation, size_t> owners_on_way;
    for (uint32_t holder = 1; holder <= replicas; ++holder) {
      record.holders[holder - 1] = Incarnation{holder};
      copies_sent[Incarnation{holder}] = replicas - 1;
      owners_on_way[Incarnation{holder}] = std::min(replicas, 2U);
    }
    Grants grants;
    for (uint32_t hosts = replicas + 1; hosts <= 600; ++hosts) {
      const Incarnation reader{hosts};
      const protocol::Sources sources = grants.grant(record, reader);
      EXPECT_EQ(grants.grant(record, reader), sources);
      EXPECT_TRUE(sources[0] != sources[1] || hosts == 2);
      size_t longest_way = 0;
      for (const Incarnation source : std::set(sources.begin(), sources.end())) {
        EXPECT_LE(++copies_sent[source], 4);
        longest_way = std::max(longest_way, owners_on_way.at(source) + 1);
      }
      owners_on_way[reader] = longest_way;
      EXPECT_LE(longest_way, std::bit_width(hosts - 1) + 1) << hosts << " hosts";
    }
  }
}

// Any owner with a grant may still be waiting for either of its sources.
TEST(Grants, NoRelaysWaitInACircleHoweverTheyDropTheirCopiesAndAskAgain) {
  const protocol::Record record{.value = {.key = {1, 7}},
                                .holders = {Incarnation{1}, Incarnation{2}}};
  for (const uint32_t hosts : {3, 8, 24, 600}) {
    Grants grants;
    std::map<Incarnation, protocol::Sources> sources;
    std::mt19937 random(hosts);
    for (int step = 0; step < 5000; ++step) {
      const Incarnation owner{10 + static_cast<uint32_t>(random() % hosts)};
      if (random() % 3 == 0) {
        grants.forget(record.value.key, record.value.id, owner);
        sources.erase(owner);
        continue;
      }
      sources[owner] = grants.grant(record, owner);
      std::set<Incarnation> awaited;
      for (std::vector<Incarnation> open{owner}; !open.empty();) {
        const protocol::Sources next = sources.at(open.back());
        open.pop_back();
        std::ranges::copy_if(next, std::back_inserter(open), [&](Incarnation source) {
          return sources.contains(source) && awaited.insert(source).second;
        });
      }
      ASSERT_FALSE(awaited.contains(owner)) << hosts << " hosts, step " << step;
    }
    EXPECT_EQ(grants.take(record.value.key).size(), sources.size());
  }
}

TEST(Grants, OnlyAReaderThatIsCutOffIsSentToAnotherLikeIt) {
  const auto is_cut_off = [](Incarnation owner) { return raw(owner) >= 8; };
  const protocol::Sources sources{Incarnation{8}, Incarnation{3}};
  EXPECT_EQ(without_cut_off(sources, Incarnation{4}, is_cut_off),
            (protocol::Sources{protocol::kVacancy, Incarnation{3}}));
  EXPECT_EQ(without_cut_off(sources, Incarnation{9}, is_cut_off), sources);
}

TEST(Grants, ForgettingAnEarlierValueLeavesTheGrantOnItsSuccessor) {
  const protocol::Record record{.value = {.id = {Incarnation{1}, 2}}, .holders = {Incarnation{1}}};
  Grants grants;
  grants.grant(record, Incarnation{7});
  grants.grant(record, Incarnation{8});
  grants.forget(record.value.key, {Incarnation{1}, 1}, Incarnation{7});
  grants.forget(record.value.key, record.value.id, Incarnation{8});
  EXPECT_EQ(grants.take(record.value.key), Grants::Owners{Incarnation{7}});
}

}  // namespace
}  // namespace poolkv::master
