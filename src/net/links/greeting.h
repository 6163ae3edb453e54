// The first frame in each direction of a link.
#pragma once

#include <poolkv/result.h>

#include <string>

#include "base/bytes.h"
#include "net/tls/credentials.h"

namespace poolkv::net {

// Raise it with every change to the messages of src/protocol or src/consensus.
inline constexpr uint16_t kWireVersion = 10;

inline constexpr size_t kMaxGreetingBytes = 512;

// A dialer's role says what kind of link this is: kMaster for Raft, the others for ToMaster.
struct Greeting {
  Role role{};
  std::string name;
};

Bytes encode_greeting(const Greeting& greeting);
Result<Greeting> decode_greeting(ByteSpan payload);

}  // namespace poolkv::net
