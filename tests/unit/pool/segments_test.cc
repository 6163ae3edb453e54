#include "pool/segments.h"

#include <gtest/gtest.h>
#include <linux/mempolicy.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <fstream>
#include <map>

#include "pool/numa.h"

namespace poolkv::pool {
namespace {

uint64_t locked_bytes() {
  std::ifstream status("/proc/self/status");
  std::string word;
  while (status >> word && word != "VmLck:") {
  }
  uint64_t kib = 0;
  status >> kib;
  return kib * kKiB;
}

TEST(Segments, StayOutOfSwap) {
  const uint64_t before = locked_bytes();
  const Result<Segments> segments = create_segments(kHugePageBytes, HugePages::kIfOffered);
  ASSERT_TRUE(segments);
  EXPECT_TRUE(segments->is_locked);
  EXPECT_EQ(locked_bytes() - before, kHugePageBytes);
}

class SegmentsOnNodes : public testing::TestWithParam<HugePages> {};

TEST_P(SegmentsOnNodes, LieOnEachAlike) {
  const std::vector<unsigned> nodes = nodes_to_spread_over();
  if (nodes.empty()) {
    GTEST_SKIP() << "this process may set no memory policy";
  }
  constexpr uint64_t kBytesOnEach = 64 * kMiB;
  const Result<Segments> segments = create_segments(nodes.size() * kBytesOnEach, GetParam());
  ASSERT_TRUE(segments);
  std::map<unsigned, uint64_t> bytes_on;
  for (const SharedMemory& segment : segments->memory) {
    for (uint64_t offset = 0; offset < segment.mapping.bytes().size(); offset += kMiB) {
      unsigned node = 0;
      ASSERT_EQ(syscall(SYS_get_mempolicy, &node, nullptr, 0, segment.mapping.at<void>(offset),
                        MPOL_F_NODE | MPOL_F_ADDR),
                0);
      bytes_on[node] += kMiB;
    }
  }
  for (const unsigned node : nodes) {
    EXPECT_EQ(bytes_on[node], kBytesOnEach) << "node " << node;
  }
  EXPECT_EQ(nodes_to_spread_over(), nodes) << "this thread has kept a policy";
}

INSTANTIATE_TEST_SUITE_P(, SegmentsOnNodes,
                         testing::Values(HugePages::kIfOffered, HugePages::kNever));

}  // namespace
}  // namespace poolkv::pool
