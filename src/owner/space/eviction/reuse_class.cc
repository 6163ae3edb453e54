#include "owner/space/eviction/reuse_class.h"

#include <bit>

#include "base/bytes.h"

namespace poolkv::owner {
namespace {

// Each is counted in doublings: sizes from 128 KiB, and lengths from one block.
constexpr size_t kSizes = 8;
constexpr size_t kLengths = 8;
static_assert(kSizes * kLengths == protocol::kFirstOfSecondUse);

}  // namespace

ReuseClass class_of_new(protocol::ChainPosition position, uint32_t size) {
  // A chain's last block is often a partial one, which the next turn replaces.
  const bool is_end_of_chain = position.length > 1 && position.index + 1 >= position.length;
  const size_t length = is_end_of_chain ? 0 : std::bit_width(position.length);
  const size_t doublings = std::bit_width(size / (128 * kKiB));
  return static_cast<ReuseClass>(std::min(length, kLengths - 1) * kSizes +
                                 std::min(doublings, kSizes - 1));
}

ReuseClass class_of_reused(ReuseClass before, Duration pause) {
  using protocol::kFirstOfSecondUse;
  const size_t first = before < kFirstOfSecondUse ? kFirstOfSecondUse : protocol::kFirstOfLaterUse;
  const size_t doublings = protocol::age_bucket(pause) / 2;
  return static_cast<ReuseClass>(first + std::min(doublings, protocol::kPauseClasses - 1));
}

}  // namespace poolkv::owner
