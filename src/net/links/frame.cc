#include "net/links/frame.h"

#include <algorithm>
#include <cstring>

#include "base/checksum.h"

namespace poolkv::net {
namespace {

constexpr size_t kSmallestBuffer = 4 * kKiB;
constexpr size_t kLargestRead = 256 * kKiB;

struct Header {
  uint32_t size;
  uint32_t size_checksum;
  uint32_t payload_checksum;
};

uint32_t checksum_of_size(uint32_t size) {
  return crc32c(std::as_bytes(std::span(&size, 1)));
}

Error bad_frame(const char* what) {
  return {ErrorCode::kInvalidArgument, what};
}

}  // namespace

void append_frame(ByteSpan payload, Bytes& out) {
  const auto size = static_cast<uint32_t>(payload.size());
  const Header header{size, checksum_of_size(size), crc32c(payload)};
  const ByteSpan header_bytes = std::as_bytes(std::span(&header, 1));
  out.insert(out.end(), header_bytes.begin(), header_bytes.end());
  out.insert(out.end(), payload.begin(), payload.end());
}

MutableByteSpan FrameReader::space() {
  const bool was_full = end_ == buffer_.size();
  if (begin_ > 0) {
    std::memmove(buffer_.data(), buffer_.data() + begin_, end_ - begin_);
    end_ -= std::exchange(begin_, 0);
  }
  if (end_ == 0 && buffer_.size() > 4 * kLargestRead) {
    buffer_ = Bytes(kLargestRead);
  } else if (was_full && (buffer_.size() < kLargestRead || end_ == buffer_.size())) {
    buffer_.resize(std::max(kSmallestBuffer, 2 * buffer_.size()));
  }
  return std::span(buffer_).subspan(end_, std::min(kLargestRead, buffer_.size() - end_));
}

Result<std::optional<ByteSpan>> FrameReader::next(size_t max_bytes) {
  const ByteSpan unread = std::span(buffer_).subspan(begin_, end_ - begin_);
  Header header{};
  if (unread.size() < sizeof header) {
    return {};
  }
  std::memcpy(&header, unread.data(), sizeof header);
  if (header.size_checksum != checksum_of_size(header.size)) {
    return bad_frame("a frame's header is damaged, or only one side has credentials");
  }
  if (header.size > max_bytes) {
    return bad_frame("a frame is too long");
  }
  if (unread.size() - sizeof header < header.size) {
    return {};
  }
  const ByteSpan payload = unread.subspan(sizeof header, header.size);
  if (header.payload_checksum != crc32c(payload)) {
    return bad_frame("a frame is damaged");
  }
  begin_ += sizeof header + header.size;
  return std::optional(payload);
}

}  // namespace poolkv::net
