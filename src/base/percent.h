#pragma once

#include <cstdint>

namespace poolkv {

using Percent = uint8_t;
inline constexpr Percent kAll = 100;

}  // namespace poolkv
