#pragma once

#include <fmt/core.h>

#include <filesystem>

#include "base/system.h"

namespace poolkv::bench {

// A fresh folder for a store's files, kept if they may explain what went wrong.
struct Scratch {
  Scratch() { std::filesystem::create_directory(path); }
  Scratch(const Scratch&) = delete;
  ~Scratch() {
    std::error_code ignored;
    if (keep && !std::filesystem::is_empty(path, ignored)) {
      fmt::print(stderr, "The store's logs are in {}\n", path.string());
    } else {
      std::filesystem::remove_all(path, ignored);
    }
  }

  std::filesystem::path path =
      std::filesystem::temp_directory_path() / fmt::format("poolkv-bench-{:08x}", entropy() >> 32);
  bool keep = true;
};

}  // namespace poolkv::bench
