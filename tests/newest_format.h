// For tests in which every link, entry and note is of the newest format, as in a new fleet.
#pragma once

#include "base/format_mark.h"
#include "protocol/control.h"
#include "protocol/worker.h"

namespace poolkv {

// A link has agreed on a format for these. Anything else carries a mark.
template <class T>
concept SentOnALink =
    std::is_same_v<T, protocol::ToMaster> || std::is_same_v<T, protocol::FromMaster> ||
    std::is_same_v<T, protocol::WorkerRequest>;

template <class T>
  requires(!codec::Unversioned<T>)
Bytes encode(const T& value) {
  return SentOnALink<T> ? encode(value, kNewestFormat) : encode_marked(value, kNewestFormat);
}

template <class T, class Handler>
  requires(!codec::Unversioned<T>)
[[nodiscard]] bool decode_each(ByteSpan batch, Handler&& handle) {
  return SentOnALink<T> ? decode_each<T>(batch, kNewestFormat, handle)
                        : decode_each_marked<T>(batch, handle);
}

// The same T, or the same nothing, as an earlier release would have written it.
template <class T>
Bytes in_format(Format format, ByteSpan marked) {
  return marked.empty() ? Bytes() : encode_marked(decode_marked<T>(marked).value(), format);
}

}  // namespace poolkv
