#pragma once

#include <span>
#include <variant>

#include "master/core/shard_state/record_table.h"

namespace poolkv::master {

// The key that a request or a command is about, or null.
template <class... Bodies>
const Digest* key_of(const std::variant<Bodies...>& message) {
  const auto key = [](const auto& body) -> const Digest* {
    if constexpr (requires { body.key; }) {
      return &body.key;
    } else if constexpr (requires { body.value.key; }) {
      return &body.value.key;
    } else {
      return nullptr;
    }
  };
  return std::visit(key, message);
}

// Handles the items in order, having called `prefetch(item, step)` for a few of them at a time.
void for_each_prefetched(const auto& items, auto prefetch, auto handle) {
  for (std::span rest(items); !rest.empty();) {
    const auto few = rest.first(std::min(rest.size(), RecordTable::kPrefetchKeys));
    for (int step = 0; step < RecordTable::kPrefetchSteps; ++step) {
      for (const auto& item : few) {
        prefetch(item, step);
      }
    }
    for (const auto& item : few) {
      handle(item);
    }
    rest = rest.subspan(few.size());
  }
}

}  // namespace poolkv::master
