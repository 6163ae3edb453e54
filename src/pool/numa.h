// Spreads a pool over the host's NUMA nodes, since workers on all of them read all of it.
#pragma once

#include <cstdint>
#include <vector>

namespace poolkv::pool {

// Those that have processors, and whose memory this process may use. A node without processors is
// a GPU's memory, or slower memory. There are none if the operator has set a policy, as with
// `numactl`, or if the kernel allows none.
std::vector<unsigned> nodes_to_spread_over();

// While it lives, the calling thread's new pages come from the node whose turn it is, unless that
// is full. The kernel's own interleaving goes by small pages, so it would begin every huge page of
// a file on one node.
class NodeTurn {
 public:
  NodeTurn(const std::vector<unsigned>& nodes, uint64_t turn);
  NodeTurn(const NodeTurn&) = delete;
  NodeTurn& operator=(const NodeTurn&) = delete;
  ~NodeTurn();

 private:
  const bool is_set_;
};

}  // namespace poolkv::pool
