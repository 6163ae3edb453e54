#include "transfer/seal/records.h"

#include <cstring>
#include <utility>

namespace poolkv::transfer {
namespace {

using RecordSize = uint32_t;

constexpr size_t kRecordOverhead = sizeof(RecordSize) + kSealTagBytes;

}  // namespace

ByteSpan RecordWriter::next(ByteSpan plain) {
  if (record_.empty()) {
    const auto size = static_cast<RecordSize>(std::min(plain.size(), kMaxRecordBytes));
    record_.resize(size + kRecordOverhead);
    std::memcpy(record_.data(), &size, sizeof size);
    seal(key_, ++records_, {}, plain.first(size), &record_[sizeof size]);
  }
  return ByteSpan(record_).subspan(sent_);
}

size_t RecordWriter::sent(size_t count) {
  sent_ += count;
  if (sent_ < record_.size()) {
    return 0;
  }
  record_.clear();
  return std::exchange(sent_, 0) - kRecordOverhead;
}

bool RecordReader::has_input() const {
  const std::optional<size_t> size = next_size();
  return saw_forgery_ || !opened_.empty() ||
         (size && (*size > kMaxRecordBytes || *size + kRecordOverhead <= end_ - begin_));
}

MutableByteSpan RecordReader::room() {
  buffer_.resize(kMaxRecordBytes + kRecordOverhead);
  std::memmove(buffer_.data(), buffer_.data() + begin_, end_ - begin_);
  end_ -= std::exchange(begin_, 0);
  return std::span(buffer_).subspan(end_);
}

std::optional<size_t> RecordReader::take(MutableByteSpan into) {
  size_t taken = 0;
  while (!saw_forgery_ && taken < into.size() && has_input()) {
    saw_forgery_ = opened_.empty() && !open_next();
    const size_t count = std::min(opened_.size(), into.size() - taken);
    copy_bytes(opened_.first(count), &into[taken]);
    opened_ = opened_.subspan(count);
    taken += count;
  }
  return saw_forgery_ ? std::nullopt : std::optional(taken);
}

std::optional<size_t> RecordReader::next_size() const {
  RecordSize size = 0;
  if (end_ - begin_ < sizeof size) {
    return std::nullopt;
  }
  std::memcpy(&size, &buffer_[begin_], sizeof size);
  return size;
}

// The size needs no check of its own, since the tag covers the ciphertext's length.
bool RecordReader::open_next() {
  const size_t size = *next_size();
  if (size > kMaxRecordBytes) {
    return false;
  }
  const auto sealed = std::span(buffer_).subspan(begin_ + sizeof(RecordSize), size + kSealTagBytes);
  if (!unseal(key_, ++records_, {}, sealed, sealed.data())) {
    return false;
  }
  begin_ += size + kRecordOverhead;
  opened_ = sealed.first(size);
  return true;
}

}  // namespace poolkv::transfer
