#include "binding/keyed_sums.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <vector>

#include "binding/borrowing.h"
#include "binding/waiting.h"

namespace poolkv::python {
namespace {

// This is NH, the universal hash of UMAC, under two keys. Whatever the change to a row, each of its
// two sums stays the same with a chance of at most 2^-32. See journal/checking-weights.md.
constexpr size_t kRowWords = 2048;  // Both keys then stay in the first cache.
constexpr size_t kRowBytes = kRowWords * sizeof(uint32_t);
// A word is multiplied by the one that lies so many further on, so that compilers use vectors.
constexpr size_t kPairDistance = 64;
// The processor's own prefetching stops at each page, which halves the speed.
constexpr size_t kPrefetchBytes = 4096;
constexpr size_t kLineWords = 16;

using SumKeys = std::array<std::array<uint32_t, kRowWords>, 2>;
using RowSums = std::array<uint64_t, 2>;

uint32_t word_at(const std::byte* row, size_t index) {
  uint32_t word = 0;
  std::memcpy(&word, row + index * sizeof(word), sizeof(word));
  return word;
}

#if defined(__x86_64__)
__attribute__((target_clones("avx2", "default")))
#endif
RowSums
sum_row(const std::byte* row, const SumKeys& keys) {
  uint64_t first = 0;
  uint64_t second = 0;
  for (size_t begin = 0; begin < kRowWords; begin += 2 * kPairDistance) {
    for (size_t i = begin; i < begin + 2 * kPairDistance; i += kLineWords) {
      __builtin_prefetch(row + i * sizeof(uint32_t) + kPrefetchBytes);
    }
    for (size_t i = begin; i < begin + kPairDistance; ++i) {
      const size_t j = i + kPairDistance;
      first += uint64_t{word_at(row, i) + keys[0][i]} * (word_at(row, j) + keys[0][j]);
      second += uint64_t{word_at(row, i) + keys[1][i]} * (word_at(row, j) + keys[1][j]);
    }
  }
  return {first, second};
}

void sum_rows(ByteSpan bytes, const SumKeys& keys, std::vector<RowSums>& sums) {
  for (; bytes.size() >= kRowBytes; bytes = bytes.subspan(kRowBytes)) {
    sums.push_back(sum_row(bytes.data(), keys));
  }
  if (!bytes.empty()) {
    std::array<std::byte, kRowBytes> padded{};
    std::ranges::copy(bytes, padded.begin());
    sums.push_back(sum_row(padded.data(), keys));
  }
}

// It takes all the pieces at once, so that it needs the GIL only once while a model runs.
nb::bytes keyed_sums(nb::handle pieces, const nb::bytes& secret) {
  SumKeys keys;
  if (secret.size() != sizeof(keys)) {
    throw nb::value_error("`secret` must have KEYED_SUMS_SECRET_BYTES bytes");
  }
  std::memcpy(&keys, secret.data(), sizeof(keys));
  Loans loans;
  std::vector<ByteSpan> spans;
  for (const nb::handle piece : pieces) {
    spans.emplace_back(borrow_bytes(piece, /*for_writing=*/false, "pieces", loans));
  }
  std::vector<RowSums> sums;
  wait_without_gil([&] {
    for (const ByteSpan bytes : spans) {
      sum_rows(bytes, keys, sums);
    }
  });
  return nb::bytes(sums.data(), sums.size() * sizeof(RowSums));
}

}  // namespace

void bind_keyed_sums(nb::module_& module) {
  module.def("keyed_sums", keyed_sums, nb::arg("pieces"), nb::arg("secret"));
  module.attr("KEYED_SUMS_SECRET_BYTES") = sizeof(SumKeys);
}

}  // namespace poolkv::python
