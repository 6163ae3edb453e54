// Rivals on trial, each chosen by an environment variable: POOLKV_TRIAL=pinned, and so on.
#pragma once

#include <cstdlib>
#include <string_view>

inline bool on_trial(std::string_view name) {
  static const char* const chosen = std::getenv("POOLKV_TRIAL");
  return chosen != nullptr && std::string_view(chosen).find(name) != std::string_view::npos;
}
