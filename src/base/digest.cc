#include "base/digest.h"

#include <cinttypes>
#include <cstdio>

namespace poolkv {

std::string to_hex(const Digest& digest) {
  std::array<char, 33> text{};
  std::snprintf(text.data(), text.size(), "%016" PRIx64 "%016" PRIx64, digest.high, digest.low);
  return text.data();
}

}  // namespace poolkv
