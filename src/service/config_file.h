#pragma once

#include <poolkv/result.h>

#include <map>
#include <string>
#include <vector>

namespace poolkv::service {

struct ConfigValue {
  std::vector<std::string> texts;  // As a command line would give them: one for each of an array.
  bool is_boolean = false;
};

// A TOML file's values, by flag: `data_dir` and `data-dir` both become "--data-dir".
using Config = std::map<std::string, ConfigValue>;

Result<Config> read_config_file(const std::string& path);

}  // namespace poolkv::service
