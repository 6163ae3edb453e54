#pragma once

#include <poolkv/result.h>

#include <map>
#include <string>
#include <vector>

namespace poolkv::service {

// A TOML file's values as a command line would give them: `data_dir` and `data-dir` both become
// "--data-dir", and an array becomes one text for each element.
using Config = std::map<std::string, std::vector<std::string>>;

Result<Config> read_config_file(const std::string& path);

}  // namespace poolkv::service
