#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <vector>

#include "base/ids.h"

namespace poolkv::master {

// Looked up several times for each request, where a tree's cache misses cost a tenth of a master.
template <class T>
using ByOwner = absl::flat_hash_map<Incarnation, T>;

// For the rare walk whose order matters, which must be the same in every run.
template <class T>
std::vector<Incarnation> owners_in_order(const ByOwner<T>& table, auto is_wanted) {
  std::vector<Incarnation> owners;
  for (const auto& [owner, value] : table) {
    if (is_wanted(owner, value)) {
      owners.push_back(owner);
    }
  }
  std::ranges::sort(owners);
  return owners;
}

}  // namespace poolkv::master
