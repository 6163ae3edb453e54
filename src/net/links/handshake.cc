#include "net/links/handshake.h"

#include <algorithm>

#include "base/codec.h"
#include "base/ids.h"

namespace poolkv::net {
namespace {

constexpr uint32_t kMagic = 0x4c564b50;  // "PKVL"

struct Preamble {
  uint32_t magic = kMagic;
  Format newest{};
};

bool is_printable(char letter) {
  return letter >= ' ' && letter <= '~';
}

}  // namespace

Bytes encode_handshake(const Handshake& handshake) {
  Bytes out = encode(Preamble{.newest = handshake.formats.newest});
  encode(handshake.role, out);
  encode(handshake.name, out);
  if (handshake.formats.newest > Format::k10) {
    encode(handshake.formats.oldest, out);
  }
  return out;
}

Result<Handshake> decode_handshake(ByteSpan payload) {
  const Error foreign{ErrorCode::kInvalidArgument, "it does not speak poolkv's control protocol"};
  Decoder decoder(payload, kOldestFormat);
  Preamble preamble;
  if (!decoder.read(preamble) || preamble.magic != kMagic) {
    return foreign;
  }
  // That of format 10 names no oldest one. It is read only to say what must be upgraded.
  Handshake handshake{.formats = {preamble.newest, preamble.newest}};
  const bool is_whole = decoder.read(handshake.role) && decoder.read(handshake.name) &&
                        (preamble.newest <= Format::k10 || decoder.read(handshake.formats.oldest));
  if (!is_whole || !decoder.done() || handshake.role > Role::kOperator ||
      !std::ranges::all_of(handshake.name, is_printable)) {
    return foreign;
  }
  return handshake;
}

Result<Format> agree_on_format(FormatRange ours, FormatRange theirs) {
  if (const std::optional<Format> common = common_format(ours, theirs)) {
    return *common;
  }
  if (theirs.newest < ours.oldest) {
    return Error{ErrorCode::kRefused,
                 "its program is too old: it speaks format " + to_string(theirs.newest) +
                     " at most, and this fleet needs " + to_string(ours.oldest) + "; upgrade it. " +
                     kWayUpFromOlderFormat};
  }
  return Error{ErrorCode::kRefused, "this program is too old: it speaks format " +
                                        to_string(ours.newest) + " at most, and the fleet needs " +
                                        to_string(theirs.oldest) + "; upgrade it"};
}

}  // namespace poolkv::net
