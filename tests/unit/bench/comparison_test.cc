#include "bench/replay/comparison.h"

#include <gtest/gtest.h>

namespace poolkv::bench {
namespace {

struct Figures {
  std::string store;
  double p99_us;
  double gb_per_core_second;
  double hits;  // An ideal LRU has 0.8.
};

Report compare(const std::vector<Figures>& all) {
  std::vector<Report> runs;
  for (const Figures& figures : all) {
    Report& run = runs.emplace_back();
    run.set("store", figures.store);
    run.set("restore_us.p99", figures.p99_us);
    run.set("verified_gb_per_core_second", figures.gb_per_core_second);
    run.set("byte_hit_ratio", figures.hits);
    run.set("ideal_lru_byte_hit_ratio", 0.8);
  }
  return compare_stores(runs);
}

TEST(Comparison, APeerThatIsFastBecauseItMissesDoesNotCount) {
  const Report comparison = compare({{"poolkv", 10, 3, 0.8},
                                     {"poolkv-copies", 20, 1.5, 0.8},
                                     {"redis", 5, 9, 0.75},
                                     {"memcached", 80, 2, 0.8},
                                     {"mooncake", 40, 1, 0.77}});
  EXPECT_EQ(comparison.word("best_peer"), "mooncake");
  EXPECT_EQ(comparison.word("thriftiest_peer"), "memcached");
  const std::vector<Report> ratios = comparison.rows("ratios");
  ASSERT_EQ(ratios.size(), 2);
  EXPECT_EQ(ratios[0].number("p99_to_best"), 0.25);
  EXPECT_EQ(ratios[0].number("gb_per_core_second_to_best"), 3);
  EXPECT_EQ(ratios[1].word("store"), "poolkv-copies");
  EXPECT_EQ(ratios[1].number("gb_per_core_second_to_thriftiest"), 0.75);
}

TEST(Comparison, IfNoPeerHasEnoughHitsTheOneWithMostCounts) {
  const Report comparison =
      compare({{"poolkv", 10, 3, 0.8}, {"redis", 5, 9, 0.4}, {"valkey", 50, 1, 0.5}});
  EXPECT_EQ(comparison.word("best_peer"), "valkey");
  EXPECT_EQ(comparison.number("best_peer_has_enough_hits"), 0);
}

TEST(Comparison, OneBadRunDoesNotDecide) {
  const Report comparison = compare({{"poolkv", 10, 1, 0.8},
                                     {"redis", 20, 1, 0.8},
                                     {"redis", 9000, 0.1, 0.2},
                                     {"redis", 40, 1, 0.8}});
  EXPECT_EQ(comparison.number("best_peer_has_enough_hits"), 1);
  EXPECT_EQ(comparison.rows("ratios").at(0).number("p99_to_best"), 0.25);
}

}  // namespace
}  // namespace poolkv::bench
