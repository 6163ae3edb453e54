#include "pool/available_memory.h"

#include <algorithm>
#include <fstream>
#include <limits>
#include <optional>

#include "base/bytes.h"

namespace poolkv::pool {
namespace {

namespace fs = std::filesystem;

// The names that one version of cgroups gives to the same things.
struct Hierarchy {
  const char* marker;  // In this process's line of /proc/self/cgroup.
  const char* mount;
  const char* limit;
  const char* usage;
  const char* stat_prefix;
};

constexpr Hierarchy kHierarchies[] = {
    {"::", "sys/fs/cgroup", "memory.max", "memory.current", ""},
    {":memory:", "sys/fs/cgroup/memory", "memory.limit_in_bytes", "memory.usage_in_bytes",
     "total_"},
};

std::optional<uint64_t> read_number(const fs::path& file) {
  uint64_t number = 0;
  return std::ifstream(file) >> number ? std::optional(number) : std::nullopt;
}

// From a file with a name and a number on each line.
std::optional<uint64_t> read_field(const fs::path& file, const std::string& wanted) {
  std::ifstream lines(file);
  std::string name;
  uint64_t number = 0;
  while (lines >> name >> number) {
    if (name == wanted) {
      return number;
    }
    lines.ignore(std::numeric_limits<std::streamsize>::max(), '\n');
  }
  return std::nullopt;
}

fs::path own_cgroup(const fs::path& root, const Hierarchy& hierarchy) {
  std::ifstream lines(root / "proc/self/cgroup");
  for (std::string line; std::getline(lines, line);) {
    if (const size_t at = line.find(hierarchy.marker); at != std::string::npos) {
      return line.substr(line.find('/', at));
    }
  }
  return "/";
}

uint64_t room_in_cgroup(const fs::path& folder, const Hierarchy& hierarchy) {
  const std::optional<uint64_t> limit = read_number(folder / hierarchy.limit);
  if (!limit) {
    return UINT64_MAX;
  }
  uint64_t used = read_number(folder / hierarchy.usage).value_or(0);
  for (const std::string reclaimable : {"active_file", "inactive_file"}) {
    const auto bytes = read_field(folder / "memory.stat", hierarchy.stat_prefix + reclaimable);
    used -= std::min(used, bytes.value_or(0));
  }
  return *limit - std::min(*limit, used);
}

}  // namespace

AvailableMemory available_memory(const fs::path& root) {
  AvailableMemory least;
  if (const auto kibibytes = read_field(root / "proc/meminfo", "MemAvailable:")) {
    least = {*kibibytes * kKiB, "this machine"};
  }
  for (const Hierarchy& hierarchy : kHierarchies) {
    for (fs::path group = own_cgroup(root, hierarchy);; group = group.parent_path()) {
      const uint64_t room =
          room_in_cgroup(root / hierarchy.mount / group.relative_path(), hierarchy);
      if (room < least.bytes) {
        least = {room, "the cgroup " + group.string()};
      }
      if (!group.has_relative_path()) {
        break;
      }
    }
  }
  return least;
}

}  // namespace poolkv::pool
