// The first frame in each direction of a link. The link uses the newest format that both offer.
#pragma once

#include <poolkv/result.h>

#include <string>

#include "base/bytes.h"
#include "base/format.h"
#include "net/tls/credentials.h"

namespace poolkv::net {

inline constexpr size_t kMaxHandshakeBytes = 512;

// A dialer's role says what kind of link this is: kMaster for Raft, the others for ToMaster.
struct Handshake {
  Role role{};
  std::string name;
  FormatRange formats;
};

// This encoding never changes, so that any two programs can say how they differ.
Bytes encode_handshake(const Handshake& handshake);
Result<Handshake> decode_handshake(ByteSpan payload);

// The link's format. An error says which side is too old.
Result<Format> agree_on_format(FormatRange ours, FormatRange theirs);

}  // namespace poolkv::net
