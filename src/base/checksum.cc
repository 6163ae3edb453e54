#include "base/checksum.h"

#include <isa-l/crc.h>

#include <algorithm>
#include <array>

namespace poolkv {
namespace {

// Polynomials modulo Castagnoli's, with x^0 in the top bit.
constexpr uint32_t multiply(uint32_t left, uint32_t right) {
  uint32_t product = 0;
  for (uint32_t bit = 1U << 31; bit != 0; bit >>= 1) {
    product ^= (left & bit) != 0 ? right : 0;
    right = (right >> 1) ^ ((right & 1) != 0 ? 0x82f63b78 : 0);
  }
  return product;
}

// Element i is x^(8 * 2^i): the effect of 2^i more bytes.
constexpr auto kByteShifts = [] {
  std::array<uint32_t, 64> powers{1U << 23};
  for (size_t i = 1; i < powers.size(); ++i) {
    powers[i] = multiply(powers[i - 1], powers[i - 1]);
  }
  return powers;
}();

}  // namespace

uint32_t crc32c(ByteSpan bytes, uint32_t so_far) {
  uint32_t state = ~so_far;
  while (!bytes.empty()) {
    // ISA-L takes an int for the length, and a mutable pointer that it only reads.
    const size_t step = std::min<size_t>(bytes.size(), kGiB);
    auto* data = reinterpret_cast<unsigned char*>(const_cast<std::byte*>(bytes.data()));
    state = crc32_iscsi(data, static_cast<int>(step), state);
    bytes = bytes.subspan(step);
  }
  return ~state;
}

uint32_t crc32c_share(uint32_t of_part, uint64_t bytes_after) {
  for (size_t i = 0; bytes_after != 0; ++i, bytes_after >>= 1) {
    if ((bytes_after & 1) != 0) {
      of_part = multiply(of_part, kByteShifts[i]);
    }
  }
  return of_part;
}

}  // namespace poolkv
