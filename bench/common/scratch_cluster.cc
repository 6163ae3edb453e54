#include "bench/common/scratch_cluster.h"

#include <filesystem>

#include "base/system.h"

namespace poolkv::bench {

Result<std::unique_ptr<ScratchCluster>> ScratchCluster::launch(local::LaunchOptions options) {
  options.dir =
      std::filesystem::temp_directory_path() / ("poolkv-bench-" + std::to_string(entropy() >> 32));
  Result<local::Cluster> cluster = local::launch(options);
  if (!cluster) {
    return cluster.error();  // The folder stays, for its logs.
  }
  return std::make_unique<ScratchCluster>(*std::move(cluster));
}

ScratchCluster::~ScratchCluster() {
  (void)local::stop(cluster_);  // Whatever is left ends with this process.
  std::error_code ignored;
  std::filesystem::remove_all(cluster_.dir, ignored);
}

}  // namespace poolkv::bench
