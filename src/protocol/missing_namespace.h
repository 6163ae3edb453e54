#pragma once

#include <string>

namespace poolkv::protocol {

// The root's refusal of an order for a namespace that it lacks. The tool knows it by these words.
inline std::string no_such_namespace(const std::string& name) {
  return "there is no namespace named '" + name + "'; `poolkv namespace list` lists them";
}

}  // namespace poolkv::protocol
