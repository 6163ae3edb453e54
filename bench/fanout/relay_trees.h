// The way that each block took, rebuilt from what its receivers logged.
#pragma once

#include <string>
#include <vector>

#include "bench/common/report.h"

namespace poolkv::bench {

struct Hop {
  uint32_t writer = 0;  // With the sequence, names the value.
  uint64_t sequence = 0;
  uint32_t from = 0;
  uint32_t to = 0;
  bool completed = false;
};

// The pulls of values of one size, from the log of an owner at --log-level debug.
std::vector<Hop> read_hops(const std::string& log_path, uint64_t block_bytes);

// A block's way starts at its writer: the copy for its put counts like any other.
Report describe_trees(const std::vector<Hop>& hops);

}  // namespace poolkv::bench
