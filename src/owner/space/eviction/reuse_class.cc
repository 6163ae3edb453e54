#include "owner/space/eviction/reuse_class.h"

#include <bit>

#include "owner/space/tuning.h"

namespace poolkv::owner {
namespace {

// Each is counted in doublings: sizes from 128 KiB, lengths from one block, pauses as ages are.
constexpr size_t kSizes = 8;
constexpr size_t kLengths = 8;
constexpr size_t kPauses = 16;

constexpr size_t kNewClasses = kSizes * kLengths;
static_assert(kNewClasses + 2 * kPauses == protocol::kReuseClasses);

}  // namespace

ReuseClass class_of_new(protocol::ChainPosition position, uint32_t size) {
  // A chain's last block is often a partial one, which the next turn replaces.
  const bool is_end_of_chain = position.length > 1 && position.index + 1 >= position.length;
  const size_t length = is_end_of_chain ? 0 : std::bit_width(position.length);
  static const int SZ = env("SZ", 1);
  const size_t doublings = SZ * std::bit_width(size / (128 * kKiB));
  return static_cast<ReuseClass>(std::min(length, kLengths - 1) * kSizes +
                                 std::min(doublings, kSizes - 1));
}

ReuseClass class_of_reused(ReuseClass before, Duration pause) {
  static const int UC = env("UC", 2);
  const size_t first = (before < kNewClasses && UC > 1) ? kNewClasses : kNewClasses + kPauses;
  return static_cast<ReuseClass>(first + std::min(protocol::age_bucket(pause) / 2, kPauses - 1));
}

}  // namespace poolkv::owner
