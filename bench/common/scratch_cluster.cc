#include "bench/common/scratch_cluster.h"

namespace poolkv::bench {

Result<std::unique_ptr<ScratchCluster>> ScratchCluster::launch(local::LaunchOptions options) {
  auto scratch = std::make_unique<ScratchCluster>();
  options.dir = scratch->folder_.path;
  Result<local::Cluster> cluster = local::launch(options);
  if (!cluster) {
    return cluster.error();
  }
  scratch->cluster_ = *std::move(cluster);
  scratch->folder_.keep = false;
  return scratch;
}

ScratchCluster::~ScratchCluster() {
  (void)local::stop(cluster_);  // Whatever is left ends with this process.
}

}  // namespace poolkv::bench
