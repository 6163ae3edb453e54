#include "buffers.h"

#include <sys/random.h>

#include <algorithm>
#include <numeric>

namespace faults {
namespace {

constexpr size_t kGap = 8;
constexpr size_t kMostPieces = 3;
constexpr std::byte kScribble{0x5A};

Bytes random_bytes(size_t size) {
  Bytes bytes(size);
  for (size_t have = 0; have < size;) {
    have += static_cast<size_t>(std::max<ssize_t>(0, getrandom(&bytes[have], size - have, 0)));
  }
  return bytes;
}

}  // namespace

Bytes fresh_value(size_t size) {
  static const Bytes kNoise = random_bytes(9 << 20);
  // From the kernel, since a seed would give a restarted worker the values of its last life.
  Bytes value = random_bytes(16);
  const size_t draw = std::hash<std::string>()(
      std::string(reinterpret_cast<const char*>(value.data()), value.size()));
  const auto noise = std::span(kNoise).subspan(draw % (kNoise.size() - size), size);
  value.insert(value.end(), noise.begin(), noise.end());
  value.resize(size);
  return value;
}

Buffers::Buffers(std::span<const size_t> sizes, Random& random)
    : memory_(std::reduce(sizes.begin(), sizes.end()) + kGap * kMostPieces * sizes.size()) {
  size_t at = memory_.size();
  for (size_t left : sizes) {
    poolkv::Scatter& pieces = pieces_.emplace_back();
    for (size_t count = between(random, 1, kMostPieces); count > 0; --count) {
      const size_t length = count == 1 ? left : between(random, 0, left);
      left -= length;
      at -= kGap + length;
      pieces.push_back(std::span(memory_).subspan(at, length));
    }
  }
}

std::vector<poolkv::Gather> Buffers::fill(std::span<const Bytes> values) {
  std::vector<poolkv::Gather> gathers;
  for (size_t index = 0; index < values.size(); ++index) {
    poolkv::ByteSpan left = values[index];
    for (poolkv::MutableByteSpan piece : pieces_[index]) {
      std::ranges::copy(left.first(piece.size()), piece.begin());
      left = left.subspan(piece.size());
    }
    gathers.emplace_back(pieces_[index].begin(), pieces_[index].end());
  }
  return gathers;
}

Bytes Buffers::value(size_t index, size_t size) const {
  Bytes value;
  for (poolkv::ByteSpan piece : pieces_[index]) {
    piece = piece.first(std::min(piece.size(), size - value.size()));
    value.insert(value.end(), piece.begin(), piece.end());
  }
  return value;
}

bool Buffers::is_overrun() const {
  return std::ranges::any_of(pieces_, [](const poolkv::Scatter& pieces) {
    return std::ranges::any_of(pieces, [](poolkv::ByteSpan piece) {
      return std::ranges::count(std::span(piece.data() + piece.size(), kGap), std::byte{0}) != kGap;
    });
  });
}

void Buffers::scribble() {
  std::ranges::fill(memory_, kScribble);
}

size_t Buffers::strays() const {
  return memory_.size() - static_cast<size_t>(std::ranges::count(memory_, kScribble));
}

}  // namespace faults
