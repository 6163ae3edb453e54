#pragma once

#include <algorithm>
#include <cctype>
#include <string_view>

namespace poolkv {

inline constexpr size_t kMaxNameLength = 64;

// Of a master or an owner.
inline bool is_plain_name(std::string_view name) {
  const auto is_plain = [](unsigned char letter) {
    return std::isalnum(letter) != 0 || letter == '-' || letter == '_' || letter == '.';
  };
  return !name.empty() && name.size() <= kMaxNameLength && std::ranges::all_of(name, is_plain);
}

}  // namespace poolkv
