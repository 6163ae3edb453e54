// Polynomials with x^0 in the top bit, as in the state of a CRC. One more bit of input multiplies
// that state by x.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

namespace poolkv::crc {

// A modulus is written without its highest term, which lies just beyond the word.
template <class Word>
constexpr Word multiply(Word left, Word right, Word modulus) {
  Word product = 0;
  for (; left != 0; left <<= 1) {
    product ^= right & -(left >> (8 * sizeof(Word) - 1));
    right = (right >> 1) ^ (modulus & -(right & 1));
  }
  return product;
}

template <class Word, Word kLowerTerms>
struct Modulo {
  static constexpr Word kModulus = kLowerTerms;
  static constexpr Word kOne = Word{1} << (8 * sizeof(Word) - 1);

  // Element i is x^(2^i).
  static constexpr auto kSquares = [] {
    std::array<Word, 64> squares{kOne >> 1};
    for (size_t i = 1; i < squares.size(); ++i) {
      squares[i] = multiply(squares[i - 1], squares[i - 1], kModulus);
    }
    return squares;
  }();

  // Multiplies by x^bits.
  static constexpr Word shift(Word polynomial, uint64_t bits) {
    for (size_t i = 0; bits != 0; ++i, bits >>= 1) {
      if ((bits & 1) != 0) {
        polynomial = multiply(polynomial, kSquares[i], kModulus);
      }
    }
    return polynomial;
  }
};

using Castagnoli = Modulo<uint32_t, 0x82f63b78>;
using Ieee = Modulo<uint32_t, 0xedb88320>;

// The same polynomial in a longer word. Without the shift, it would be multiplied by x^32.
constexpr uint64_t widen(uint32_t polynomial) {
  return uint64_t{polynomial} << 32;
}

// Their product. What is equal modulo that is equal modulo each, so one pass can serve both.
using Both =
    Modulo<uint64_t, (Castagnoli::kModulus ^ Ieee::kModulus) ^
                         multiply<uint64_t>(widen(Castagnoli::kModulus), widen(Ieee::kModulus), 0)>;

// Castagnoli's to the power of 2^32 - 1. That is 0 modulo itself, and 1 modulo IEEE's, which is
// irreducible.
inline constexpr uint64_t kOnlyIeee = [] {
  uint64_t square = widen(Castagnoli::kModulus) | Both::kOne >> 32;
  uint64_t power = Both::kOne;
  for (int bit = 0; bit < 32; ++bit) {
    power = multiply(power, square, Both::kModulus);
    square = multiply(square, square, Both::kModulus);
  }
  return power;
}();

// Added to the next 8 bytes of input, this does for each CRC what its state would, added to 4.
constexpr uint64_t joint_state(uint32_t castagnoli, uint32_t ieee) {
  return castagnoli ^ multiply<uint64_t>(castagnoli ^ ieee, kOnlyIeee, Both::kModulus);
}

}  // namespace poolkv::crc
