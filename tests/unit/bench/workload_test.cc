#include <gmock/gmock.h>

#include <sstream>

#include "bench/workload/burst.h"
#include "bench/workload/drawn.h"
#include "bench/workload/flood.h"
#include "bench/workload/ideal_lru.h"
#include "bench/workload/trace_file.h"
#include "bench/workload/workloads.h"

namespace poolkv::bench {
namespace {

Result<Trace> parse(const std::string& lines) {
  std::istringstream input(lines);
  return parse_trace(input, {.block_size = 100});
}

TEST(TraceFile, ReadsBothFormats) {
  const Trace trace = *parse(R"(
{"timestamp": 1, "input_length": 9, "hash_ids": [7, 8]}
{"t_us": 1500, "host": 9, "worker": 2, "op": "put", "keys": ["c"], "size": 5, "pin": true}
{"t_us": 1600, "host": 0, "worker": 0, "op": "get", "keys": ["c", "d"], "hold_us": 20}
{"t_us": 1700, "op": "fault", "what": "restart_empty", "role": "master_leader"}
)");
  ASSERT_EQ(trace.requests.size(), 3);
  EXPECT_EQ(trace.keys, 4);
  EXPECT_EQ(trace.requests[0].op, Op::kRestore);
  EXPECT_EQ(trace.requests[0].blocks[1].size, 100);
  EXPECT_EQ(trace.requests[1].due, 500us);
  EXPECT_TRUE(trace.requests[1].pin);
  EXPECT_EQ(trace.requests[2].hold, 20us);
  EXPECT_EQ(trace.requests[2].blocks[0].size, 5);
  EXPECT_EQ(trace.requests[2].blocks[1].size, 0);
  EXPECT_EQ(trace.faults.at(0).what, Mishap::kRestartEmpty);
  EXPECT_EQ(trace.faults.at(0).role, Role::kMasterLeader);
}

TEST(TraceFile, NamesTheLineThatIsWrong) {
  for (const std::string bad : {"{", R"({"t_us": 0, "op": "jump", "keys": []})", R"({"op": "get"})",
                                R"({"t_us": 0, "op": "get", "keys": ["a"], "host": -1})"}) {
    EXPECT_THAT(parse("\n" + bad).error().message, testing::StartsWith("line 2"));
  }
}

TEST(Trace, FoldsExtraHostsOntoWorkersOfTheirOwn) {
  Trace trace{.requests = {{.host = 1, .worker = 1}, {.host = 3, .worker = 1}}};
  trace.fold_into({.hosts = 2, .workers = 4});
  EXPECT_EQ(trace.requests[1].host, 1);
  EXPECT_NE(trace.requests[1].worker, trace.requests[0].worker);
}

TEST(IdealLru, EndsARestoreAtItsFirstMissAndKeepsPins) {
  const Trace trace = *parse(R"(
{"t_us": 0, "op": "put", "keys": ["pinned"], "pin": true}
{"t_us": 0, "op": "put", "keys": ["a", "b", "c"]}
{"t_us": 8, "op": "get", "keys": ["pinned", "b"]}
{"t_us": 8, "op": "restore", "keys": ["a", "b"]}
)");
  EXPECT_DOUBLE_EQ(ideal_lru_byte_hit_ratio(trace, 300), 0.5);
  EXPECT_DOUBLE_EQ(ideal_lru_byte_hit_ratio(trace, 400), 1);
}

TEST(Generate, ChatHasTheShapeOfTheMainJob) {
  const Recipe recipe{.layout = {8, 24}, .capacity = 8 * kGiB, .load = 10};
  const Trace trace = generate_chat(recipe);
  double bytes = 0;
  for (const uint32_t size : trace.largest_sizes()) {
    ASSERT_TRUE(size >= 256 * kKiB && size <= 8 * kMiB);
    bytes += size;
  }
  EXPECT_NEAR(bytes / trace.keys / kMiB, 1, 0.05);
  EXPECT_GT(bytes, 3 * recipe.capacity);
  EXPECT_NEAR(ideal_lru_byte_hit_ratio(trace, recipe.capacity), 0.8, 0.03);
}

TEST(Generate, RecencyHitsAsItsDistancesPredict) {
  const Recipe recipe{.capacity = kGiB, .load = 10};
  EXPECT_NEAR(ideal_lru_byte_hit_ratio(generate_recency(recipe), kGiB), 0.9 * (1 - exp(-1)), 0.03);
}

TEST(Generate, DrawnShapesReachLongChainsAndLeaveLruSomethingToMiss) {
  size_t longest = 0;
  for (uint64_t seed = 1; seed <= 24; ++seed) {
    const Recipe recipe{.layout = {8, 4}, .capacity = 4 * kGiB, .seed = seed};
    const Trace trace = generate_drawn(recipe);
    for (const Request& request : trace.requests) {
      longest = std::max(longest, request.blocks.size());
    }
    const double hits = ideal_lru_byte_hit_ratio(trace, recipe.capacity);
    EXPECT_TRUE(hits > 0.1 && hits < 0.97) << describe_drawn(seed) << ": " << hits;
  }
  EXPECT_GT(longest, 200);
}

TEST(Generate, ABurstTriplesTheRateForFiveSecondsAndCostsLruNothing) {
  const Recipe recipe{.layout = {8, 4}, .capacity = 4 * kGiB, .load = 10};
  const Trace trace = generate_burst(recipe);
  ASSERT_TRUE(std::ranges::is_sorted(trace.requests, {}, &Request::due));
  EXPECT_NEAR(in_seconds(trace.length()), 30, 0.1);
  EXPECT_NEAR(in_seconds(trace.burst->begin), 14, 0.1);
  EXPECT_NEAR(in_seconds(trace.burst->end), 19, 0.1);
  const auto in_five_seconds = [&](Duration from) {
    return std::ranges::count_if(trace.requests, [&](const Request& request) {
      return request.due >= from && request.due < from + 5s;
    });
  };
  EXPECT_NEAR(ratio(in_five_seconds(14s), in_five_seconds(9s)), 3, 0.2);
  EXPECT_NEAR(ratio(in_five_seconds(19s), in_five_seconds(9s)), 1, 0.1);
  EXPECT_NEAR(ideal_lru_byte_hit_ratio(trace, recipe.capacity, {19s}),
              ideal_lru_byte_hit_ratio(trace, recipe.capacity, {9s, 14s}), 0.02);
}

TEST(Generate, LongPromptsKeepTheirLengthsInAStoreOfAnySize) {
  for (const uint64_t capacity : {kGiB, 100 * kGiB}) {
    const Trace trace = generate_long_prompts(
        {.capacity = capacity, .load = ratio(capacity, kGiB), .length = 300s});
    std::vector<size_t> lengths;
    for (const Request& request : trace.requests) {
      lengths.push_back(request.blocks.size());
    }
    std::ranges::sort(lengths);
    EXPECT_NEAR(lengths[lengths.size() / 2], 3000, 600);
    EXPECT_TRUE(lengths.back() > 10'000 && lengths.back() <= 16'000) << lengths.back();
    const double median_gb = 3000e-9 * trace.requests[0].blocks[0].size;
    EXPECT_NEAR(median_gb, capacity == kGiB ? 0.12 : 9, 0.01);
    EXPECT_NEAR(ideal_lru_byte_hit_ratio(trace, capacity), 0.8, 0.06);
  }
}

TEST(Generate, FloodsCostLruItsHitsAndLeaveThePinsAlone) {
  const Recipe recipe{.layout = {8, 4}, .capacity = kGiB};
  Trace trace = generate_flood(recipe);
  Variation{.pinned = 0.1}.apply(trace, recipe.capacity, recipe.seed);
  const Trace calm = without_floods(trace);
  EXPECT_LT(ideal_lru_byte_hit_ratio(trace, kGiB), 0.92 * ideal_lru_byte_hit_ratio(calm, kGiB));
  double pinned = 0;
  for (const Request& request : calm.requests) {
    pinned += request.pin ? 1.0 * request.blocks[0].size : 0;
  }
  EXPECT_NEAR(pinned / kGiB, 0.1, 0.001);
}

}  // namespace
}  // namespace poolkv::bench
