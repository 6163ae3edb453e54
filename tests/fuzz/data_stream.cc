// The bytes of a data link, in both directions.
#include "input.h"
#include "transfer/tcp/introduction.h"
#include "transfer/tcp/wire.h"

namespace poolkv::fuzz {

void run(Input& input) {
  if (const auto theirs = decode<transfer::Introduction>(input.message<transfer::Introduction>())) {
    (void)transfer::check_peer({}, *theirs);
  }

  transfer::FrameMac signer;
  transfer::FrameMac verifier;
  transfer::ReplyReader replies;
  Bytes wire;
  transfer::FrameWriter().append(input.make<transfer::Reply>(), Format::k10, wire);
  signer.sign(wire);
  input.damage(wire);
  std::ranges::copy(wire, replies.room().begin());
  replies.received(wire.size());
  replies.take(verifier);

  transfer::RequestReader reader;
  while (!input.done() && !reader.saw_garbage()) {
    // Framed here, so that a damaged body still has a good tag.
    const Bytes body = input.message<transfer::Request>();
    wire = encode(uint64_t{0});
    encode(static_cast<uint32_t>(body.size()), wire);
    wire.insert(wire.end(), body.begin(), body.end());
    signer.sign(wire);
    if (input.byte() == 255) {
      input.damage(wire);
    }
    for (ByteSpan rest = wire; !rest.empty() && !reader.saw_garbage();) {
      const MutableByteSpan room = reader.room();
      const size_t size = std::min({rest.size(), room.size(), size_t{256} - input.byte()});
      POOLKV_CHECK(size > 0);
      std::ranges::copy(rest.first(size), room.begin());
      reader.received(size);
      rest = rest.subspan(size);
      while (reader.next(verifier)) {
      }
    }
  }
}

}  // namespace poolkv::fuzz
