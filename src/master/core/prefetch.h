#pragma once

#include <variant>

#include "base/digest.h"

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

}  // namespace poolkv::master
