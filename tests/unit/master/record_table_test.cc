#include "master/core/shard_state/record_table.h"

#include <gtest/gtest.h>

#include <map>

#include "base/random.h"

namespace poolkv::master {
namespace {

protocol::Record record_for(const Digest& key, uint32_t size) {
  return {.value = {.key = key, .size = size}};
}

TEST(RecordTable, AgreesWithAMapThroughGrowthAndErasure) {
  Random random(1);
  RecordTable table;
  std::map<Digest, uint32_t> expected;
  std::vector<Digest> keys;
  for (uint32_t step = 0; step < 100'000; ++step) {
    if (keys.empty() || random.below(2) == 0) {
      keys.push_back({random.next(), random.next()});
    }
    const Digest key = keys[random.below(keys.size())];
    if (random.below(4) == 0) {
      table.erase(key);
      expected.erase(key);
    } else {
      table.put(record_for(key, step));
      expected[key] = step;
    }
  }
  ASSERT_EQ(table.size(), expected.size());
  for (const Digest& key : keys) {
    const protocol::Record* record = table.find(key);
    ASSERT_EQ(record != nullptr, expected.contains(key));
    ASSERT_TRUE(record == nullptr || record->value.size == expected[key]);
  }
  for (size_t page = 0; page < table.page_count(); ++page) {
    EXPECT_LT(table.page(page).size(), 400);
  }
}

TEST(RecordTable, TellsApartKeysWithTheSameTag) {
  RecordTable table;
  table.put(record_for({1, 7}, 1));
  table.put(record_for({2, 7}, 2));
  EXPECT_EQ(table.find({2, 7})->value.size, 2);
  EXPECT_EQ(table.find({3, 7}), nullptr);
}

TEST(RecordTable, FrozenPagesNeverChange) {
  RecordTable table;
  table.put(record_for({1, 1}, 1));
  const auto frozen = table.freeze();
  table.put(record_for({1, 1}, 2));
  for (uint64_t key = 2; key < 1000; ++key) {
    table.put(record_for({key, key}, 3));
  }
  ASSERT_EQ(frozen.at(0)->records().size(), 1);
  EXPECT_EQ(frozen[0]->records()[0].value.size, 1);
}

TEST(RecordTable, RemembersAnEvictedKeyThroughGrowth) {
  RecordTable table;
  const Digest evicted{0x1234'5678, 0xff};
  table.remember_evicted(evicted, protocol::LastUse{3});
  for (uint64_t key = 0; key < 10'000; ++key) {
    table.put(record_for({key, key}, 0));
  }
  EXPECT_EQ(table.last_use_of_evicted(evicted), protocol::LastUse{3});
  EXPECT_EQ(table.last_use_of_evicted({0x1234'0000, 0xff}), protocol::LastUse::kUnknown);
}

}  // namespace
}  // namespace poolkv::master
