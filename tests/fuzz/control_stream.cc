// The bytes of a control link, cut anywhere: frames, and the handshake in them.
#include "input.h"
#include "net/links/frame.h"
#include "net/links/handshake.h"

namespace poolkv::fuzz {

void run(Input& input) {
  net::FrameReader reader;
  while (!input.done()) {
    Bytes wire;
    Bytes handshake = net::encode_handshake(input.make<net::Handshake>());
    input.damage(handshake);
    net::append_frame(input.byte() % 2 == 0 ? handshake : input.take(input.byte() * 64), wire);
    if (input.byte() == 255) {
      input.damage(wire);
    }
    for (ByteSpan rest = wire; !rest.empty();) {
      const MutableByteSpan space = reader.space();
      const size_t size = std::min({rest.size(), space.size(), size_t{256} - input.byte()});
      POOLKV_CHECK(size > 0);
      std::ranges::copy(rest.first(size), space.begin());
      reader.filled(size);
      rest = rest.subspan(size);
      auto frame = reader.next(net::kMaxFrameBytes);
      for (; frame && *frame; frame = reader.next(net::kMaxFrameBytes)) {
        (void)net::decode_handshake(**frame);
      }
      if (!frame) {
        return;
      }
    }
  }
}

}  // namespace poolkv::fuzz
