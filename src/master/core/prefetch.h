#pragma once

#include <variant>

#include "master/core/shard_state/record_table.h"

namespace poolkv::master {

// The key that a request or a command is about. Null if it has none, or many.
const Digest* key_in(const auto& body) {
  if constexpr (requires { body.key; }) {
    return &body.key;
  } else if constexpr (requires { body.value.key; }) {
    return &body.value.key;
  } else {
    return nullptr;
  }
}

template <class... Bodies>
const Digest* key_of(const std::variant<Bodies...>& message) {
  return std::visit([](const auto& body) { return key_in(body); }, message);
}

// Calls `visit` for each item, once the records of its key and the next few are on their way.
void for_each_prefetched(const RecordTable& records, const auto& items, auto visit) {
  for (std::span rest(items); !rest.empty();) {
    const auto few = rest.first(std::min(rest.size(), RecordTable::kPrefetchKeys));
    for (int step = 0; step < RecordTable::kPrefetchSteps; ++step) {
      for (const auto& item : few) {
        prefetch(records.to_prefetch(item.key, step));
      }
    }
    std::ranges::for_each(few, visit);
    rest = rest.subspan(few.size());
  }
}

}  // namespace poolkv::master
