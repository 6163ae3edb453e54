// What is counted for each namespace.
#pragma once

#include "base/bytes.h"
#include "protocol/namespaces.h"

namespace poolkv::protocol {

// A quota counts a value once, in whole pages, since that is the least room that a copy takes.
constexpr uint64_t quota_charge(uint32_t size) {
  constexpr uint64_t kPage = 4 * kKiB;
  return std::max((size + kPage - 1) / kPage * kPage, kPage);
}

struct NamespaceUsage {
  uint64_t values = 0;
  uint64_t bytes = 0;
  uint64_t charged_bytes = 0;
  uint64_t pinned_bytes = 0;  // A part of those that are charged.
};

inline void operator+=(NamespaceUsage& sum, const NamespaceUsage& part) {
  sum.values += part.values;
  sum.bytes += part.bytes;
  sum.charged_bytes += part.charged_bytes;
  sum.pinned_bytes += part.pinned_bytes;
}

// Both are by namespace.
inline void add_usage(std::vector<NamespaceUsage>& sums, std::span<const NamespaceUsage> parts) {
  sums.resize(std::max(sums.size(), parts.size()));
  for (size_t id = 0; id < parts.size(); ++id) {
    sums[id] += parts[id];
  }
}

// On one owner, from the start of its incarnation.
struct NamespaceReads {
  NamespaceId space{};
  uint32_t removals = 0;
  uint64_t hits = 0;
  uint64_t misses = 0;
};

struct NamespaceStatus {
  Namespace entry;
  NamespaceUsage usage;  // In the shards that the master leads.
  // The rest is known to the root's leader only.
  uint64_t hits = 0;
  uint64_t misses = 0;
  bool is_known_to_owners = false;  // Every one that is not silent has heard of its latest change.
};

}  // namespace poolkv::protocol
