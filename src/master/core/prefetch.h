#pragma once

#include <variant>

#include "base/digest.h"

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

}  // namespace poolkv::master
