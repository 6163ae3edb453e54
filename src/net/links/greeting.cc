#include "net/links/greeting.h"

#include <algorithm>

#include "base/codec.h"
#include "base/ids.h"

namespace poolkv::net {
namespace {

constexpr uint32_t kMagic = 0x4c564b50;  // "PKVL"

// The same in every version, so that any two can say how they differ.
struct Preamble {
  uint32_t magic = kMagic;
  uint16_t version = kWireVersion;
};

bool is_printable(char letter) {
  return letter >= ' ' && letter <= '~';
}

}  // namespace

Bytes encode_greeting(const Greeting& greeting) {
  Bytes out = encode(Preamble{});
  encode(greeting, out);
  return out;
}

Result<Greeting> decode_greeting(ByteSpan payload) {
  const Error foreign{ErrorCode::kInvalidArgument, "it does not speak poolkv's control protocol"};
  Decoder decoder(payload, kOldestFormat);
  Preamble preamble;
  if (!decoder.read(preamble) || preamble.magic != kMagic) {
    return foreign;
  }
  if (preamble.version != kWireVersion) {
    return Error{ErrorCode::kInvalidArgument,
                 "it speaks wire version " + std::to_string(preamble.version) +
                     " and this program speaks " + std::to_string(kWireVersion) +
                     "; run releases with the same wire version on both"};
  }
  Greeting greeting;
  if (!decoder.read(greeting) || !decoder.done() || greeting.role > Role::kOperator ||
      !std::ranges::all_of(greeting.name, is_printable)) {
    return foreign;
  }
  return greeting;
}

}  // namespace poolkv::net
