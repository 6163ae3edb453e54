#pragma once

#include <memory>

#include "cli/local/launch.h"

namespace poolkv::bench {

// A cluster in a temporary folder. Both go with this object.
class ScratchCluster {
 public:
  // Chooses `options.dir` itself.
  static Result<std::unique_ptr<ScratchCluster>> launch(local::LaunchOptions options);

  explicit ScratchCluster(local::Cluster cluster) : cluster_(std::move(cluster)) {}
  ScratchCluster(const ScratchCluster&) = delete;
  ~ScratchCluster();

  const local::Cluster& nodes() const { return cluster_; }

 private:
  const local::Cluster cluster_;
};

}  // namespace poolkv::bench
