// Bytes that are stored or passed on have no handshake to go by, so they begin with a mark that
// names their format. Those of format 10 have none.
#pragma once

#include "base/codec.h"

namespace poolkv {

// Nothing in format 10 begins like this: the first byte is no variant's tag, and the whole is too
// large for a term, an index or a time.
constexpr uint64_t mark_of(Format format) {
  return 0xffff'ffff'0000'ffff | (static_cast<uint64_t>(format) << 16);
}

constexpr std::optional<Format> marked_format(uint64_t mark) {
  const auto format = static_cast<Format>(static_cast<uint16_t>(mark >> 16));
  return mark == mark_of(format) && format > Format::k10 ? std::optional(format) : std::nullopt;
}

inline void append_mark(Format format, Bytes& out) {
  if (format != Format::k10) {
    encode(mark_of(format), out);
  }
}

struct Marked {
  Format format;  // It may be one that this program does not speak. Decoding then fails.
  ByteSpan body;
};

inline Marked split_mark(ByteSpan bytes) {
  const std::optional<Format> format = marked_format(decode_first<uint64_t>(bytes).value_or(0));
  return format ? Marked{*format, bytes.subspan(sizeof(uint64_t))} : Marked{Format::k10, bytes};
}

inline Format format_of(ByteSpan bytes) {
  return split_mark(bytes).format;
}

template <class T>
Bytes encode_marked(const T& value, Format format) {
  Bytes out;
  append_mark(format, out);
  encode(value, format, out);
  return out;
}

template <class T>
std::optional<T> decode_marked(ByteSpan bytes) {
  const Marked marked = split_mark(bytes);
  return decode<T>(marked.body, marked.format);
}

// For a batch with one mark, at its start.
template <class T, class Handler>
[[nodiscard]] bool decode_each_marked(ByteSpan batch, Handler&& handle) {
  const Marked marked = split_mark(batch);
  return decode_each<T>(marked.body, marked.format, handle);
}

}  // namespace poolkv
