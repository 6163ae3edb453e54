// An owner may sleep through any number of leaders (bug K23). On real processes that takes hours.
#include <gtest/gtest.h>

#include "base/format_mark.h"
#include "unit/consensus/fleet.h"

namespace poolkv::consensus {
namespace {

class LongHistoryTest : public testing::Test {
 protected:
  void TearDown() override { EXPECT_EQ(fleet_.history().violation, ""); }

  bool settles() {
    return fleet_.run_until([&] { return fleet_.is_settled(); });
  }

  bool commits() {
    const size_t before = fleet_.committed(kShard);
    if (!fleet_.run_until([&] { return fleet_.sure_leader(kShard).has_value(); })) {
      return false;
    }
    const Bytes entry = encode(mark_of(Format::k12));
    return fleet_[*fleet_.sure_leader(kShard)].node->propose(kShard, entry) &&
           fleet_.run_until([&] { return fleet_.committed(kShard) > before; });
  }

  void restart(int master) {
    fleet_.crash(master);
    fleet_.start(master);
  }

  Fleet fleet_{1, 2, 2, 1};
};

TEST_F(LongHistoryTest, AnOwnerThatSleptThroughItStopsNoGroup) {
  fleet_.set_writing(false);
  fleet_.place(kRootGroup, {0});
  fleet_.place(kShard, {1});
  ASSERT_TRUE(settles() && commits());
  const std::vector<ObservedCommit> seen = fleet_.observed_commits();
  for (size_t leaders = 0; leaders < CommitHistory::kTermSpansInChunk + 500; ++leaders) {
    restart(1);
    ASSERT_TRUE(commits());
  }

  restart(1);
  fleet_.check_in(seen);
  ASSERT_TRUE(commits());
  const Recovery& recovery = fleet_[1].node->recovery();
  EXPECT_TRUE(recovery.believes(kShard, recovery.membership_history(kShard),
                                recovery.commit_history(kShard)));

  fleet_.place(kShard, {0});  // By a snapshot, which is then read from the disk.
  ASSERT_TRUE(settles());
  restart(0);
  ASSERT_TRUE(commits());
  EXPECT_TRUE(fleet_[0].node->recovery().bears_out(kShard, seen[raw(kShard)]));
  ObservedCommit foreign = seen[raw(kShard)];
  foreign.term_span.first.random ^= 1;
  EXPECT_FALSE(fleet_[0].node->recovery().bears_out(kShard, foreign));
}

TEST(SnapshotHeaderTest, BeforeFormat12ItHasOnlyTheLatestTermSpans) {
  SnapshotHeader header;
  for (uint64_t term = 1; term <= 3 * CommitHistory::kTermSpansInChunk; ++term) {
    header.commit_history.add(Term{term}, LogIndex{2 * term}, as_bytes("entry"));
  }
  const std::unique_ptr<Snapshot> snapshot = with_header(header, Format::k11, nullptr);
  Bytes chunk;
  ASSERT_TRUE(snapshot->next(chunk));
  EXPECT_EQ(decode_marked<SnapshotHeader>(chunk).value().commit_history.term_spans,
            header.commit_history.latest().term_spans);
  EXPECT_FALSE(snapshot->next(chunk));
}

}  // namespace
}  // namespace poolkv::consensus
