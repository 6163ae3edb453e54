// For trials only: each design is chosen by an environment variable.
#pragma once

#include <cstdlib>

#define KNOB(name, otherwise)                                                                     \
  ([] {                                                                                           \
    static const double value = std::getenv(#name) ? std::atof(std::getenv(#name)) : (otherwise); \
    return value;                                                                                 \
  }())

namespace poolkv {
inline bool last_victim_was_in_window = false;
}
