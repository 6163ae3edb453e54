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

// The parts of `buffers` that a value of `size` bytes fills.
Scatter first_bytes(const Scatter& buffers, size_t size) {
  Scatter pieces;
  for (const MutableByteSpan buffer : buffers) {
    if (const size_t length = std::min(size, buffer.size()); length > 0) {
      pieces.push_back(buffer.first(length));
      size -= length;
    }
  }
  return pieces;
}

}  // namespace

Meanwhile Copier::meanwhile() {
  size_t room = 0;
  for (const Scatter& buffers : buffers_) {
    room += room_in(buffers);
  }
  // The owner answers as soon as it has the last value of a prefix, or the only one of a batch.
  if (!buffers_.empty() && (want_ == Want::kPrefix || buffers_.size() == 1)) {
    room -= room_in(buffers_.back());
  }
  return room < kLeastBytesToCopyEarly ? Meanwhile() : std::bind_front(&Copier::copy_any, this);
}

const std::optional<Result<size_t>>& Copier::offer(size_t index, std::optional<View> view) {
  if (view && !results_[index]) {
    const Time began = Clock::now();
    results_[index] = copy(view->bytes(), buffers_[index]);
    deadline_.stopwatch().note_copy(began);
  }
  return results_[index];
}

bool Copier::copy_any(Attachment& owner) {
  const bool is_prefix = want_ == Want::kPrefix;
  while (awaited_ < keys_.size() && results_[awaited_] && (!is_prefix || *results_[awaited_])) {
    ++awaited_;
  }
  if (awaited_ < keys_.size() && copy_if_local(owner, awaited_)) {
    return true;
  }
  // One key that never comes must not use up the time for those that are here.
  while (!is_prefix && swept_ < keys_.size()) {
    if (copy_if_local(owner, swept_++)) {
      return true;
    }
  }
  return false;
}

bool Copier::copy_if_local(Attachment& owner, size_t index) {
  return !results_[index] && is_valid_key(keys_[index]) &&
         offer(index, owner.peek(owner.digest(keys_[index])));
}

Result<size_t> Copier::copy(ByteSpan value, const Scatter& buffers) {
  if (const size_t room = room_in(buffers); value.size() > room) {
    return Error{ErrorCode::kInvalidArgument, "the value has " + std::to_string(value.size()) +
                                                  " bytes, and its buffers only " +
                                                  std::to_string(room) + "; give larger ones"};
  }
  const Scatter pieces = first_bytes(buffers, value.size());
  if (!claim(pieces)) {
    return Error{ErrorCode::kInvalidArgument,
                 "the value's buffers overlap others of this call; give each byte its own place"};
  }
  ByteSpan rest = value;
  for (const MutableByteSpan piece : pieces) {
    const auto step = [&](size_t offset, size_t length) {
      copy_bytes(rest.subspan(offset, length), piece.data() + offset);
    };
    if (!deadline_.copy_in_steps(piece.size(), step)) {
      return late_copy_error(ErrorCode::kRetry);
    }
    rest = rest.subspan(piece.size());
  }
  return value.size();
}

// False if writing there would spoil bytes that this call delivers.
bool Copier::claim(const Scatter& pieces) {
  for (size_t i = 0; i < pieces.size(); ++i) {
    const auto after = written_.lower_bound(pieces[i].data() + pieces[i].size());
    if (after != written_.begin() &&
        std::prev(after)->first + std::prev(after)->second > pieces[i].data()) {
      for (const MutableByteSpan claimed : std::span(pieces).first(i)) {
        written_.erase(claimed.data());
      }
      return false;
    }
    written_.emplace_hint(after, pieces[i].data(), pieces[i].size());
  }
  return true;
}

}  // namespace poolkv::client
