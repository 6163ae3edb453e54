#include "client/copier.h"

#include <algorithm>

#include "client/errors.h"

namespace poolkv::client {
namespace {

constexpr size_t kLeastBytesToCopyEarly = 2 * kMiB;

size_t room_in(const Scatter& buffers) {
  size_t room = 0;
  for (const MutableByteSpan buffer : buffers) {
    room += buffer.size();
  }
  return room;
}

}  // namespace

Meanwhile Copier::meanwhile() {
  size_t room = 0;
  for (size_t index = 0; index + 1 < buffers_.size(); ++index) {
    room += room_in(buffers_[index]);
  }
  return room < kLeastBytesToCopyEarly ? Meanwhile() : std::bind_front(&Copier::copy_next, this);
}

Result<size_t> Copier::copy(size_t index, const std::optional<View>& view) {
  if (has_copied(index)) {
    return sizes_[index];
  }
  const ByteSpan value = view->bytes();
  if (const size_t room = room_in(buffers_[index]); value.size() > room) {
    return Error{ErrorCode::kInvalidArgument, "the value has " + std::to_string(value.size()) +
                                                  " bytes, and its buffers only " +
                                                  std::to_string(room) + "; give larger ones"};
  }
  ByteSpan rest = value;
  for (const MutableByteSpan buffer : buffers_[index]) {
    const ByteSpan piece = rest.first(std::min(rest.size(), buffer.size()));
    copy_bytes(piece, buffer.data());
    rest = rest.subspan(piece.size());
  }
  if (index == sizes_.size()) {
    sizes_.push_back(value.size());
  }
  return value.size();
}

bool Copier::copy_next(Attachment& owner) {
  const size_t index = sizes_.size();
  if (index == keys_.size() || !is_valid_key(keys_[index])) {
    return false;
  }
  const std::optional<View> view = owner.peek(owner.digest(keys_[index]));
  return view && copy(index, view).ok();
}

}  // namespace poolkv::client
