#include "master/core/shard_leader/touch_runs.h"

#include <gtest/gtest.h>

#include <map>

namespace poolkv::master {
namespace {

// For each owner, the keys of each message.
using Told = std::map<uint64_t, std::vector<std::vector<uint64_t>>>;

// Owner 1 holds keys 1 to 4, owner 2 the first three, and owner 3 the last. Owner 2 reads key 2.
Told told_of_a_chain() {
  Notices notices;
  ServingLeases leases(GroupId{1});
  std::vector<Digest> cleared;
  for (const uint32_t owner : {1, 2, 3}) {
    const Route route{&notices, LinkId{owner}, kNewestFormat};
    leases.open(Incarnation{owner}, Epoch{1}, route, Time{}, cleared);
  }
  const Roster roster{.format = kNewestFormat};
  TouchRuns runs(roster, leases);
  for (const uint64_t key : {1, 2, 3, 4}) {
    runs.add({.low = key}, {Incarnation{1}, Incarnation{key < 4 ? 2U : 3U}},
             Incarnation{key == 2 ? 2U : 9U});
  }
  runs.flush();

  Told told;
  const auto note = [&](LinkId link, ByteSpan bytes, Urgency /*urgency*/) {
    const auto reply =
        std::get<protocol::ShardReply>(decode<protocol::FromMaster>(bytes, kNewestFormat).value());
    const auto* one = std::get_if<protocol::Touch>(&reply.body);
    std::ranges::transform(
        one != nullptr ? std::vector{one->key} : std::get<protocol::Touches>(reply.body).keys,
        std::back_inserter(told[raw(link)].emplace_back()), &Digest::low);
  };
  notices.drain(note, [](LinkId /*link*/, const Session& /*session*/) {});
  return told;
}

TEST(TouchRuns, EachHolderGetsOneMessageWithoutItsOwnReads) {
  EXPECT_EQ(told_of_a_chain(), (Told{{1, {{1, 2, 3, 4}}}, {2, {{1, 3}}}, {3, {{4}}}}));
}

}  // namespace
}  // namespace poolkv::master
