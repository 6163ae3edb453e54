#pragma once

#include <cstdint>
#include <filesystem>
#include <string>

namespace poolkv::pool {

struct AvailableMemory {
  uint64_t bytes = UINT64_MAX;
  std::string limited_by;  // "this machine", or a cgroup.
};

// How much this process can still take before the kernel kills something for it. `root` is where
// /proc and /sys are found.
AvailableMemory available_memory(const std::filesystem::path& root = "/");

}  // namespace poolkv::pool
