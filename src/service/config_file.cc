#include "service/config_file.h"

#include <toml++/toml.h>

#include <algorithm>

namespace poolkv::service {
namespace {

bool append_texts(const toml::node& node, ConfigValue& value) {
  std::vector<std::string>& texts = value.texts;
  if (const auto* array = node.as_array()) {
    return std::ranges::all_of(*array,
                               [&](const toml::node& each) { return append_texts(each, value); });
  }
  if (const auto* text = node.as_string()) {
    texts.push_back(text->get());
  } else if (const auto* number = node.as_integer()) {
    texts.push_back(std::to_string(number->get()));
  } else if (const auto* truth = node.as_boolean()) {
    texts.emplace_back(truth->get() ? "true" : "false");
    value.is_boolean = true;
  } else {
    return false;
  }
  return true;
}

Error error_at(const std::string& path, const toml::source_region& place, std::string_view what) {
  const std::string line = place.begin.line > 0 ? ":" + std::to_string(place.begin.line) : "";
  return {ErrorCode::kInvalidArgument, path + line + ": " + std::string(what)};
}

}  // namespace

Result<Config> read_config_file(const std::string& path) {
  toml::table table;
  try {
    table = toml::parse_file(path);
  } catch (const toml::parse_error& error) {
    return error_at(path, error.source(), error.description());
  }
  Config config;
  for (const auto& [key, node] : table) {
    std::string name(key.str());
    std::ranges::replace(name, '_', '-');
    const auto [entry, is_new] = config.try_emplace("--" + name);
    if (!is_new) {
      return error_at(path, node.source(), "'" + name + "' is given twice, with - and with _");
    }
    if (!append_texts(node, entry->second)) {
      return error_at(path, node.source(),
                      "'" + name + "' must be a string, a whole number, true, false or a list");
    }
  }
  return config;
}

}  // namespace poolkv::service
