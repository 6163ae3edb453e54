// A caller's own memory, laid out as in record/buffers.py.
#pragma once

#include <poolkv/types.h>

#include <random>

namespace faults {

using Bytes = std::vector<std::byte>;
using Random = std::mt19937_64;

inline size_t between(Random& random, size_t low, size_t high) {
  return std::uniform_int_distribution(low, high)(random);
}

// Differs all along its length from any other, so that a torn value matches none.
Bytes fresh_value(size_t size);

// Each value's pieces lie backwards in one allocation, with a gap of zeros beside each.
class Buffers {
 public:
  Buffers(std::span<const size_t> sizes, Random& random);

  const std::vector<poolkv::Scatter>& pieces() const { return pieces_; }
  std::vector<poolkv::Gather> fill(std::span<const Bytes> values);
  Bytes value(size_t index, size_t size) const;
  bool is_overrun() const;

  // The next request's use of them.
  void scribble();
  // How many bytes have been written since.
  size_t strays() const;

 private:
  Bytes memory_;
  std::vector<poolkv::Scatter> pieces_;
};

}  // namespace faults
