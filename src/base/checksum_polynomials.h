// Polynomials modulo Castagnoli's, with x^0 in the top bit, as in the state of a CRC32C. One more
// bit of input multiplies that state by x.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

namespace poolkv::castagnoli {

inline constexpr uint32_t kOne = 1U << 31;

constexpr uint32_t multiply(uint32_t left, uint32_t right) {
  uint32_t product = 0;
  for (uint32_t bit = kOne; bit != 0; bit >>= 1) {
    product ^= (left & bit) != 0 ? right : 0;
    right = (right >> 1) ^ ((right & 1) != 0 ? 0x82f63b78 : 0);
  }
  return product;
}

// Element i is x^(2^i).
inline constexpr auto kSquares = [] {
  std::array<uint32_t, 64> squares{kOne >> 1};
  for (size_t i = 1; i < squares.size(); ++i) {
    squares[i] = multiply(squares[i - 1], squares[i - 1]);
  }
  return squares;
}();

// Multiplies by x^bits.
constexpr uint32_t shift(uint32_t polynomial, uint64_t bits) {
  for (size_t i = 0; bits != 0; ++i, bits >>= 1) {
    if ((bits & 1) != 0) {
      polynomial = multiply(polynomial, kSquares[i]);
    }
  }
  return polynomial;
}

}  // namespace poolkv::castagnoli
