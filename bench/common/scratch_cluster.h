#pragma once

#include <memory>

#include "bench/common/scratch.h"
#include "cli/local/launch.h"

namespace poolkv::bench {

// A cluster in a temporary folder. Both go with this object.
class ScratchCluster {
 public:
  // Chooses `options.dir` itself.
  static Result<std::unique_ptr<ScratchCluster>> launch(local::LaunchOptions options);

  ~ScratchCluster();

  const local::Cluster& nodes() const { return cluster_; }

 private:
  Scratch folder_;
  local::Cluster cluster_;
};

}  // namespace poolkv::bench
