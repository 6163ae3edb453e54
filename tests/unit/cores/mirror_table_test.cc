#include "owner/core/mirror/mirror_table.h"

#include <gtest/gtest.h>

#include <map>

#include "base/random.h"

namespace poolkv::owner {
namespace {

protocol::Record record_of(const Digest& key, uint64_t sequence = 1) {
  return {.value = {key, {Incarnation{7}, sequence}, 9}};
}

MirrorTable table_of(uint64_t records) {
  MirrorTable table;
  for (uint64_t key = 0; key < records; ++key) {
    table.apply({.listed = {record_of({key, 0})}});
  }
  return table;
}

TEST(MirrorTable, KeepsAllThatAnAnswerNeeds) {
  const protocol::Record record{
      .value = {{1, UINT64_MAX},
                {Incarnation{UINT32_MAX - 1}, UINT64_MAX},
                UINT32_MAX,
                {3, 4, true}},
      .holders = {Incarnation{1}, protocol::kVacancy, Incarnation{3}, Incarnation{4}},
      .generation = protocol::NamespaceGeneration::of(protocol::NamespaceId{1023}, 16000)};
  MirrorTable table;
  table.apply({.listed = {record}});

  const MirrorTable::Entry* entry = table.find(record.value.key);
  ASSERT_NE(entry, nullptr);
  EXPECT_EQ(entry->value(), record.value);
  EXPECT_EQ(entry->holders(), record.holders);
  EXPECT_EQ(entry->generation(), *record.generation);
  EXPECT_FALSE(entry->is_withheld());
}

TEST(MirrorTable, AgreesWithAMapAsItGrowsAndShrinks) {
  constexpr uint64_t kKeys = 20'000;
  MirrorTable table;
  std::map<Digest, uint64_t> expected;
  Random random(1);
  for (const double share_of_puts : {0.9, 0.1, 0.6, 0.0}) {
    for (uint64_t step = 1; step < 5 * kKeys; ++step) {
      const Digest key{random.below(kKeys), 5};
      if (random.fraction() < share_of_puts) {
        table.apply({.listed = {record_of(key, expected[key] = step)}});
      } else {
        table.apply({.ended = {{.key = key}}});
        expected.erase(key);
      }
    }
    ASSERT_EQ(table.size(), expected.size());
    for (Digest key{0, 5}; key.high < kKeys; ++key.high) {
      const MirrorTable::Entry* entry = table.find(key);
      ASSERT_EQ(entry != nullptr ? entry->id().sequence : 0,
                expected.contains(key) ? expected.at(key) : 0);
    }
  }
}

TEST(MirrorTable, TakesWhatTheManualSaysAndGivesItBack) {
  constexpr uint64_t kRecords = 350'000;
  constexpr uint64_t kSlack = 192 * kKiB;
  MirrorTable table = table_of(kRecords);
  EXPECT_LE(table.bytes(), 72 * kRecords + kSlack);
  for (uint64_t key = 0; key < kRecords; ++key) {
    table.apply({.ended = {{.key = {key, 0}}}});
  }
  EXPECT_LE(table.bytes(), 8 * kRecords + kSlack);
}

TEST(MirrorTable, IsFreedAChunkAtATime) {
  MirrorTable table = table_of(10'000);
  for (size_t before = table.bytes(); table.free_a_chunk(); before = table.bytes()) {
    EXPECT_EQ(before - table.bytes(), 64 * kKiB);
  }
  EXPECT_EQ(table.bytes(), 0);
}

}  // namespace
}  // namespace poolkv::owner
