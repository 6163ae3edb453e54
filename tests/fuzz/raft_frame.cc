// What one master sends another, as far as it is checked. Raft itself trusts its peers.
#include "consensus/messages.h"
#include "input.h"

namespace poolkv::fuzz {

void run(Input& input) {
  Bytes frame = input.message<consensus::FrameHeader>();
  while (!input.done()) {
    const Bytes message = input.message<consensus::Message>();
    frame.insert(frame.end(), message.begin(), message.end());
  }
  Decoder decoder(frame, kNewestFormat);
  consensus::FrameHeader header;
  consensus::Message message;
  for (bool ok = decoder.read(header); ok && decoder.read(message);) {
    POOLKV_CHECK(
        decode<consensus::Message>(encode(message, kNewestFormat), kNewestFormat).has_value());
    if (const auto* raft = std::get_if<consensus::RaftMessage>(&message.body)) {
      consensus::is_well_formed(*raft);
    }
  }
}

}  // namespace poolkv::fuzz
