#include "master/core/shard_state/record_table.h"

#include <gtest/gtest.h>

#include <functional>
#include <map>
#include <thread>

#include "base/codec.h"
#include "base/random.h"
#include "newest_format.h"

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
    const std::optional record = table.find(key);
    ASSERT_EQ(record.has_value(), expected.contains(key));
    ASSERT_TRUE(!record || record->value.size == expected[key]);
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
  EXPECT_FALSE(table.contains({3, 7}));
}

// Puts, overwrites and evictions, through which pages grow, shrink and split.
class Churn {
 public:
  void run(RecordTable& table, int steps, uint64_t puts_in_ten) {
    for (int step = 0; step < steps; ++step) {
      if (keys_.empty() || random_.below(10) < puts_in_ten) {
        keys_.push_back({random_.next(), random_.next()});
        table.put(record_for(keys_.back(), step));
        table.put(record_for(keys_[random_.below(keys_.size())], step));
      } else {
        std::swap(keys_[random_.below(keys_.size())], keys_.back());
        table.erase(keys_.back());
        table.remember_evicted(keys_.back(), protocol::LastUse(step));
        keys_.pop_back();
      }
    }
  }

 private:
  Random random_{2};
  std::vector<Digest> keys_;
};

std::vector<Bytes> read_out(
    FrozenTable& frozen, const std::function<void()>& between = [] {}) {
  std::vector<Bytes> pages;
  while (const std::optional<PackedPage> page = frozen.next_page()) {
    pages.push_back(encode(*page));
    between();
  }
  return pages;
}

TEST(RecordTable, StaysAsItWasFrozenForEachReader) {
  RecordTable table;
  Churn churn;
  for (const uint64_t puts_in_ten : {9, 5, 2, 9}) {
    churn.run(table, 5000, 8);
    const std::vector<Bytes> expected = read_out(*table.freeze());
    const auto early = table.freeze();
    const auto late = table.freeze();
    EXPECT_EQ(read_out(*early, [&] { churn.run(table, 100, puts_in_ten); }), expected);
    EXPECT_EQ(read_out(*late), expected);
    EXPECT_NE(read_out(*table.freeze()), expected);
  }
}

TEST(RecordTable, IsReadFrozenWhileAnotherThreadChangesAndDestroysIt) {
  for (int round = 0; round < 20; ++round) {
    RecordTable table;
    Churn churn;
    churn.run(table, 5000, 8);
    const std::vector<Bytes> expected = read_out(*table.freeze());
    const auto frozen = table.freeze();
    const std::jthread writer([&] {
      churn.run(table, 250 * round, 5);
      table = {};
    });
    EXPECT_EQ(read_out(*frozen), expected);
  }
}

TEST(RecordTable, CopiesNoPageForAFrozenReader) {
  RecordTable table;
  table.put(record_for({1, 1}, 1));
  table.put(record_for({2, 1}, 2));  // So that the page's layout has room for both sizes.
  const void* before = table.to_prefetch({1, 1}, 1).first;
  const auto frozen = table.freeze();
  table.put(record_for({1, 1}, 2));
  EXPECT_EQ(table.to_prefetch({1, 1}, 1).first, before);
  EXPECT_EQ(frozen->next_page()->records().at(0).value.size, 1);
}

TEST(RecordPage, IsOversizedOnceManyRecordsHaveGone) {
  const std::vector<protocol::Record> records(64);
  const auto page = RecordPage::make(records, {});
  page->erase(0);
  EXPECT_FALSE(page->is_oversized());
  while (page->size() > 40) {
    page->erase(0);
  }
  EXPECT_TRUE(page->is_oversized());
}

TEST(RecordTable, NamesTheStripesOfAllKeysThatShareAPage) {
  Random random(3);
  RecordTable table;
  for (const size_t size : {10, 200, 5000, 70'000, 140'000}) {
    while (table.size() < size) {
      table.put(record_for({random.next(), random.next()}, 0));
    }
    for (size_t page = 0; page < table.page_count(); ++page) {
      Stripes stripes;
      table.add_stripes(table.page(page).front().value.key, stripes);
      EXPECT_TRUE(table.page_count() < kStripes || stripes.count() == 1);
      for (const protocol::Record& record : table.page(page)) {
        ASSERT_TRUE(stripes.test(stripe_of(record.value.key)));
      }
    }
  }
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
