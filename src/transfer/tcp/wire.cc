#include "transfer/tcp/wire.h"

#include <sodium/crypto_shorthash_siphash24.h>

#include "base/codec.h"

namespace poolkv::transfer {
namespace {

using Tag = uint64_t;

// The size of the frame that `bytes` begins with, once its header is there.
std::optional<size_t> frame_size(ByteSpan bytes) {
  Tag tag = 0;
  uint32_t body_size = 0;
  Decoder decoder(bytes, kOldestFormat);
  return decoder.read(tag) && decoder.read(body_size) ? std::optional(kFrameHeaderBytes + body_size)
                                                      : std::nullopt;
}

template <class Body>
void append_frame(const Body& body, Bytes& out) {
  const size_t start = out.size();
  out.resize(start + kFrameHeaderBytes);
  encode(body, out);
  const auto body_size = static_cast<uint32_t>(out.size() - start - kFrameHeaderBytes);
  std::memcpy(&out[start + sizeof(Tag)], &body_size, sizeof body_size);
}

}  // namespace

void FrameMac::sign(MutableByteSpan frames) {
  while (const auto size = frame_size(frames)) {
    const Tag tag = next_tag(frames.first(*size));
    std::memcpy(frames.data(), &tag, sizeof tag);
    frames = frames.subspan(*size);
  }
}

bool FrameMac::verify(MutableByteSpan frame) {
  Tag claimed = 0;
  std::memcpy(&claimed, frame.data(), sizeof claimed);
  return next_tag(frame) == claimed;
}

// The frame's number stands in the tag's place while it is hashed, and so is never sent.
Tag FrameMac::next_tag(MutableByteSpan frame) {
  static_assert(sizeof(Tag) == crypto_shorthash_siphash24_BYTES);
  static_assert(sizeof(Key) == crypto_shorthash_siphash24_KEYBYTES);
  ++frames_;
  std::memcpy(frame.data(), &frames_, sizeof frames_);
  Tag tag = 0;
  crypto_shorthash_siphash24(reinterpret_cast<unsigned char*>(&tag),
                             reinterpret_cast<const unsigned char*>(frame.data()), frame.size(),
                             reinterpret_cast<const unsigned char*>(key_.data()));
  return tag;
}

void append_request(const Request& request, Bytes& out) {
  append_frame(request, out);
}

MutableByteSpan RequestReader::room() {
  std::memmove(buffer_.data(), buffer_.data() + begin_, end_ - begin_);
  end_ -= std::exchange(begin_, 0);
  return std::span(buffer_).subspan(end_);
}

std::optional<Request> RequestReader::next(FrameMac& mac) {
  const MutableByteSpan unread = std::span(buffer_).subspan(begin_, end_ - begin_);
  const auto size = frame_size(unread);
  if (!size || saw_garbage_) {
    return std::nullopt;
  }
  if (*size > unread.size()) {
    saw_garbage_ = *size > buffer_.size();
    return std::nullopt;
  }
  const MutableByteSpan frame = unread.first(*size);
  auto request =
      mac.verify(frame) ? decode<Request>(frame.subspan(kFrameHeaderBytes)) : std::nullopt;
  saw_garbage_ = !request;
  begin_ += *size;
  return request;
}

void append_reply(const Reply& reply, Bytes& out) {
  append_frame(reply, out);
}

std::optional<Reply> parse_reply(ReplyBytes bytes, FrameMac& mac) {
  return mac.verify(bytes) ? decode<Reply>(std::span(bytes).subspan(kFrameHeaderBytes))
                           : std::nullopt;
}

}  // namespace poolkv::transfer
