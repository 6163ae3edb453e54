#include "net/links/greeting.h"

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

Bytes encode_greeting(const Greeting& greeting) {
  Bytes out = encode(Preamble{.newest = greeting.formats.newest});
  encode(greeting.role, out);
  encode(greeting.name, out);
  if (!greeting.offers_only_format_10()) {
    encode(greeting.formats.oldest, out);
  }
  return out;
}

Result<Greeting> decode_greeting(ByteSpan payload) {
  const Error foreign{ErrorCode::kInvalidArgument, "it does not speak poolkv's control protocol"};
  Decoder decoder(payload, kOldestFormat);
  Preamble preamble;
  if (!decoder.read(preamble) || preamble.magic != kMagic) {
    return foreign;
  }
  Greeting greeting{.formats = {preamble.newest, preamble.newest}};
  const bool is_whole = decoder.read(greeting.role) && decoder.read(greeting.name) &&
                        (preamble.newest <= Format::k10 || decoder.read(greeting.formats.oldest));
  if (!is_whole || !decoder.done() || greeting.role > Role::kOperator ||
      !std::ranges::all_of(greeting.name, is_printable)) {
    return foreign;
  }
  return greeting;
}

Result<Format> agree_on_format(FormatRange ours, FormatRange theirs) {
  if (const std::optional<Format> common = common_format(ours, theirs)) {
    return *common;
  }
  if (theirs.newest < ours.oldest) {
    return Error{ErrorCode::kRefused,
                 "its program is too old: it speaks format " + to_string(theirs.newest) +
                     " at most, and this fleet needs " + to_string(ours.oldest) + "; upgrade it"};
  }
  return Error{ErrorCode::kRefused, "this program is too old: it speaks format " +
                                        to_string(ours.newest) + " at most, and the fleet needs " +
                                        to_string(theirs.oldest) + "; upgrade it"};
}

}  // namespace poolkv::net
