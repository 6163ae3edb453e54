#include "transfer/tcp/wire.h"

#include "base/checksum.h"
#include "base/codec.h"

namespace poolkv::transfer {
namespace {

struct RequestHeader {
  uint32_t size = 0;
  uint32_t checksum = 0;  // Of the body.
};

}  // namespace

void append_request(const Request& request, Bytes& out) {
  const size_t start = out.size();
  encode(RequestHeader{}, out);
  encode(request, out);
  const ByteSpan body = ByteSpan(out).subspan(start + sizeof(RequestHeader));
  const RequestHeader header{static_cast<uint32_t>(body.size()), crc32c(body)};
  std::memcpy(&out[start], &header, sizeof header);
}

MutableByteSpan RequestReader::room() {
  std::memmove(buffer_.data(), buffer_.data() + begin_, end_ - begin_);
  end_ -= std::exchange(begin_, 0);
  return std::span(buffer_).subspan(end_);
}

std::optional<Request> RequestReader::next() {
  const ByteSpan unread = std::span(buffer_).subspan(begin_, end_ - begin_);
  RequestHeader header;
  if (!Decoder(unread).read(header)) {
    return std::nullopt;
  }
  const size_t frame_size = sizeof header + header.size;
  if (frame_size > unread.size()) {
    saw_garbage_ = frame_size > buffer_.size();
    return std::nullopt;
  }
  const ByteSpan body = unread.subspan(sizeof header, header.size);
  auto request = crc32c(body) == header.checksum ? decode<Request>(body) : std::nullopt;
  saw_garbage_ = !request;
  begin_ += request ? frame_size : 0;
  return request;
}

void append_reply(const Reply& reply, Bytes& out) {
  encode(reply, out);
  encode(crc32c(ByteSpan(out).last(sizeof reply)), out);
}

std::optional<Reply> parse_reply(const ReplyBytes& bytes) {
  const ByteSpan body = std::span(bytes).first(sizeof(Reply));
  if (decode<uint32_t>(std::span(bytes).subspan(sizeof(Reply))) != crc32c(body)) {
    return std::nullopt;
  }
  return decode<Reply>(body);
}

}  // namespace poolkv::transfer
