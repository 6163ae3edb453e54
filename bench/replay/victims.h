#pragma once

#include <optional>
#include <vector>

#include "bench/workload/trace.h"

namespace poolkv::bench {

// The nodes that faults have hit in one role, so that an undo finds its target.
class Victims {
 public:
  // The node that this fault line goes to. `named` is the one that its role and fields name.
  size_t choose(Mishap what, size_t named);
  // For an undo, the node last hit by what it undoes, or else by anything.
  std::optional<size_t> target_of(Mishap what) const;

 private:
  struct Hit {
    Mishap what;
    size_t node;
  };

  std::vector<Hit> not_undone_;
  std::optional<size_t> last_;
};

}  // namespace poolkv::bench
