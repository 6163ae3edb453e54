#include "pool/numa.h"

#include <linux/mempolicy.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <fstream>
#include <string>

namespace poolkv::pool {
namespace {

constexpr unsigned kMostNodes = 1024;  // Linux's own limit.
using NodeMask = std::array<uint64_t, kMostNodes / 64>;

bool get_policy(int* mode, NodeMask& nodes, unsigned flags) {
  return syscall(SYS_get_mempolicy, mode, nodes.data(), kMostNodes + 1, nullptr, flags) == 0;
}

bool prefer(unsigned node) {
  NodeMask mask{};
  mask[node / 64] = uint64_t{1} << (node % 64);
  return syscall(SYS_set_mempolicy, MPOL_PREFERRED, mask.data(), kMostNodes + 1) == 0;
}

bool has_processors(unsigned node) {
  std::ifstream list("/sys/devices/system/node/node" + std::to_string(node) + "/cpulist");
  unsigned first = 0;
  return static_cast<bool>(list >> first);
}

}  // namespace

std::vector<unsigned> nodes_to_spread_over() {
  std::vector<unsigned> nodes;
  int mode = MPOL_DEFAULT;
  NodeMask allowed{};
  if (!get_policy(&mode, allowed, 0) || mode != MPOL_DEFAULT ||
      !get_policy(nullptr, allowed, MPOL_F_MEMS_ALLOWED)) {
    return nodes;
  }
  for (unsigned node = 0; node < kMostNodes; ++node) {
    if ((allowed[node / 64] >> (node % 64) & 1) != 0 && has_processors(node)) {
      nodes.push_back(node);
    }
  }
  return nodes;
}

NodeTurn::NodeTurn(const std::vector<unsigned>& nodes, uint64_t turn)
    : is_set_(!nodes.empty() && prefer(nodes[turn % nodes.size()])) {}

NodeTurn::~NodeTurn() {
  if (is_set_) {
    syscall(SYS_set_mempolicy, MPOL_DEFAULT, nullptr, 0);
  }
}

}  // namespace poolkv::pool
