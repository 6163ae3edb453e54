#include "base/tags.h"

#include <gtest/gtest.h>
#include <poolkv/types.h>

#include <set>

namespace poolkv {
namespace {

constexpr DigestSecret kSecretOfTags{1, 2};

TEST(TagsTest, AKeyLiesInTheShardOfItsTagWhateverTheProcessor) {
  for (const uint16_t shards : {1, 2, 48, 1024}) {
    for (size_t size = 1; size <= kMaxNameBytes; ++size) {
      const std::string name(size, static_cast<char>(size));
      const std::string tag = std::to_string(size);
      const std::string key = tagged_key(name, tag, kSecretOfTags, shards);
      ASSERT_EQ(shard_of(digest_of(key, kSecretOfTags), shards),
                shard_of(digest_of(tag, kSecretOfTags), shards));
      ASSERT_TRUE(key.starts_with(name));
      ASSERT_LE(key.size(), size + kLongestTagEnding);
      ASSERT_EQ(tagged_key(name, tag, kSecretOfTags, shards, /*most_lanes=*/4), key);
      ASSERT_EQ(tagged_key(name, tag, kSecretOfTags, shards, /*most_lanes=*/1), key);
    }
  }
}

// With one shard, all have the same letters.
TEST(TagsTest, NamesThatLookLikeEndingsGiveDifferentKeys) {
  std::set<std::string> keys;
  for (const char* name : {"a", "a#", "a-", "a#-", "a##", "a#-----", "a#------", "a#------aaaa"}) {
    EXPECT_TRUE(keys.insert(tagged_key(name, "tag", kSecretOfTags, 1)).second) << name;
  }
}

TEST(TagsTest, StoredValuesKeepTheirKeys) {
  EXPECT_EQ(tagged_key("block", "tag", kSecretOfTags, 48), "block#--gaca");
  std::set<size_t> indexes;
  for (size_t index = 0; index < 200; ++index) {
    indexes.insert(tag_index(index));
    EXPECT_TRUE(tag_index(index) == index || tag_index(index) == tag_index(index - 1));
  }
  EXPECT_EQ(indexes, (std::set<size_t>{0, 1, 16, 64, 128, 192}));
}

}  // namespace
}  // namespace poolkv
