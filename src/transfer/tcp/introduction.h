// What each end of a link says first, inside TLS. The certificates only prove that both ends are
// owners. Whoever has taken a dead owner's port could pass a handshake on to any live one, and then
// read all that follows in the clear. See journal/binding-links.md.
#pragma once

#include <poolkv/result.h>

#include "net/io/address.h"
#include "transfer/tcp/tcp_transport.h"

namespace poolkv::transfer {

// Frozen, like the rest of the introduction. The format is agreed on after it: see wire.h.
inline constexpr uint16_t kWireVersion = 3;

// Of one size, so that nothing beyond it is read before encryption is dropped.
struct Introduction {
  uint16_t version = kWireVersion;
  Identity speaker;
  Incarnation wanted{};  // Whom the dialer means to reach. Zero from the listener.
  net::Endpoint local;   // The connection's two ends, as the speaker's kernel sees them.
  net::Endpoint remote;
  bool always_encrypts = false;
};

// An error unless the two may have a link.
Result<> check_peer(const Introduction& ours, const Introduction& theirs);

// Whether both see the same connection, so that no program or address translator is in between.
bool is_direct(const Introduction& ours, const Introduction& theirs);

}  // namespace poolkv::transfer
