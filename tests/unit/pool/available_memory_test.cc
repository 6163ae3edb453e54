#include "pool/available_memory.h"

#include <gtest/gtest.h>

#include <fstream>

#include "base/bytes.h"
#include "base/system.h"

namespace poolkv::pool {
namespace {

namespace fs = std::filesystem;

class AvailableMemoryTest : public testing::Test {
 protected:
  AvailableMemoryTest() { write("proc/meminfo", "MemTotal: 9000 kB\nMemAvailable: 8000 kB\n"); }
  ~AvailableMemoryTest() override { fs::remove_all(root_); }

  void write(const fs::path& file, const std::string& text) {
    fs::create_directories((root_ / file).parent_path());
    std::ofstream(root_ / file) << text;
  }

  const fs::path root_ = fs::temp_directory_path() / ("poolkv-" + std::to_string(entropy()));
};

TEST_F(AvailableMemoryTest, IsTheMachinesWithoutALimit) {
  write("proc/self/cgroup", "0::/service\n");
  write("sys/fs/cgroup/service/memory.max", "max\n");
  EXPECT_EQ(available_memory(root_).bytes, 8000 * kKiB);
}

TEST_F(AvailableMemoryTest, HeedsAnAncestorsLimitButNotItsPageCache) {
  write("proc/self/cgroup", "0::/slice/service\n");
  write("sys/fs/cgroup/slice/service/memory.max", "900000\n");
  write("sys/fs/cgroup/slice/memory.max", "5000\n");
  write("sys/fs/cgroup/slice/memory.current", "4000\n");
  write("sys/fs/cgroup/slice/memory.stat", "anon 3000\ninactive_file 700\nactive_file 300\n");
  EXPECT_EQ(available_memory(root_).bytes, 2000);
  EXPECT_EQ(available_memory(root_).limited_by, "the cgroup /slice");
}

TEST_F(AvailableMemoryTest, HeedsAContainersLimitInTheOldHierarchy) {
  write("proc/self/cgroup", "5:cpu:/other\n4:memory:/docker/not-mounted-here\n");
  write("sys/fs/cgroup/memory/memory.limit_in_bytes", "5000\n");
  write("sys/fs/cgroup/memory/memory.usage_in_bytes", "1000\n");
  EXPECT_EQ(available_memory(root_).bytes, 4000);
}

}  // namespace
}  // namespace poolkv::pool
