// A link's socket: authenticated if there are credentials, bound to one peer, and then either plain
// or encrypted.
#pragma once

#include <sys/uio.h>

#include <optional>

#include "net/tls/stream.h"
#include "transfer/tcp/context.h"
#include "transfer/tcp/introduction.h"
#include "transfer/tcp/wire.h"

namespace poolkv::transfer {

class Channel {
 public:
  enum class Handshake { kWantsInput, kWantsRoom, kDone, kFailed };

  // May wait for a name server, but not for the peer.
  static std::optional<Channel> dial(const Peer& peer, Context& context);
  static Channel accept(Fd socket, Context& context);

  int socket() const { return stream_.fd(); }
  Handshake handshake();

  // Once the handshake is done.
  Incarnation peer() const { return peer_; }
  FrameMac& outgoing_mac() { return outgoing_mac_; }
  FrameMac& incoming_mac() { return incoming_mac_; }

  // How many bytes moved: zero if the socket is not ready, and nothing once it has ended.
  std::optional<size_t> read(std::span<iovec> parts);
  std::optional<size_t> read(MutableByteSpan room);
  std::optional<size_t> write(ByteSpan bytes, bool more_follows);
  // Unless it encrypts, this gives the kernel the pool's own pages, to read at a time of its
  // choice.
  std::optional<size_t> write(const PoolRange& range);

  bool encrypts() const { return encrypts_; }
  bool has_buffered_input() const { return stream_.has_buffered_input(); }
  // False if what was written was copied, or the other end has closed the socket.
  bool may_expose_pool() const { return !encrypts_ && !was_hung_up_; }

  bool is_ready(bool also_for_writing) const;
  Duration round_trip() const;
  // While it is corked, only full packets leave.
  void set_corked(bool is_corked);
  void set_priority(Urgency lane);
  // Ends the connection for whoever else has its socket, and whatever they have done to that.
  void shut_down();

 private:
  // The listener wants nobody in particular.
  Channel(Fd socket, net::Side side, const net::Address& remote, Incarnation wanted,
          Context& context);

  Handshake exchange_introductions();
  Handshake read_theirs();
  bool has_mark_of_summons() const;
  Handshake read_summons();
  Handshake bind_to(const Introduction& theirs);
  std::optional<size_t> outcome(ssize_t moved);

  Context& context_;
  const net::Side side_;
  net::Stream stream_;
  const Introduction ours_;
  Bytes unsent_;  // Of our introduction.
  Bytes theirs_;
  size_t theirs_read_ = 0;
  Incarnation peer_{};
  FrameMac outgoing_mac_;
  FrameMac incoming_mac_;
  bool encrypts_ = false;
  bool is_corked_ = false;
  bool was_hung_up_ = false;
};

}  // namespace poolkv::transfer
