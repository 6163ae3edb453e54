#include "master/core/shard_state/unapplied.h"

#include <gtest/gtest.h>

#include "base/codec.h"
#include "newest_format.h"

namespace poolkv::master {
namespace {

TEST(UnappliedTest, NamesExactlyTheKeysOfTheEntriesThatAreLeft) {
  // Several of them end in the same byte.
  const auto key = [](uint64_t index) { return Digest{1, index * 64}; };
  Unapplied unapplied;
  for (uint64_t index = 1; index <= 30; ++index) {
    unapplied.append(LogIndex{index}, encode(ShardCommand(protocol::Delete{.key = key(index)})));
  }
  unapplied.drop_from(LogIndex{22});
  unapplied.drop_through(LogIndex{10});
  for (uint64_t index = 1; index <= 30; ++index) {
    EXPECT_EQ(unapplied.names(key(index)), index > 10 && index < 22) << index;
  }
}

}  // namespace
}  // namespace poolkv::master
