#include <gtest/gtest.h>

#include "consensus/recovery/commit_history.h"

namespace poolkv {
namespace {

// Bug K23 is open. tests/cluster/masters/test_lasting_faults.py runs this, and expects it to fail.
TEST(CommitHistoryTest, DISABLED_ATrueHistoryVouchesForItsFirstTermSpanForEver) {
  CommitHistory history;
  history.add(Term{1}, LogIndex{2}, as_bytes("seen"));
  const TermSpan seen = history.newest();
  for (uint64_t term = 2; term < 10'000; ++term) {
    history.add(Term{term}, LogIndex{2 * term}, as_bytes("missed"));
  }
  EXPECT_TRUE(history.has(seen));
}

}  // namespace
}  // namespace poolkv
