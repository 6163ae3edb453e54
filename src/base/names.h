#pragma once

#include <algorithm>
#include <cctype>
#include <string>
#include <string_view>
#include <vector>

namespace poolkv {

inline constexpr size_t kMaxNameLength = 64;

// Of a master or an owner.
inline bool is_plain_name(std::string_view name) {
  const auto is_plain = [](unsigned char letter) {
    return std::isalnum(letter) != 0 || letter == '-' || letter == '_' || letter == '.';
  };
  return !name.empty() && name.size() <= kMaxNameLength && std::ranges::all_of(name, is_plain);
}

// "a, b, and 9 more", if they are many.
inline std::string some_of(std::vector<std::string> names) {
  constexpr size_t kMostNamed = 12;
  if (names.size() > kMostNamed + 1) {
    names[kMostNamed] = "and " + std::to_string(names.size() - kMostNamed) + " more";
    names.resize(kMostNamed + 1);
  }
  std::string list;
  for (const std::string& name : names) {
    list += (list.empty() ? "" : ", ") + name;
  }
  return list;
}

}  // namespace poolkv
