// A link's socket: authenticated if there are credentials, and then either plain or encrypted.
#pragma once

#include <optional>

#include "net/tls/stream.h"
#include "transfer/tcp/context.h"

namespace poolkv::transfer {

class Channel {
 public:
  enum class Handshake { kWantsInput, kWantsRoom, kDone, kFailed };

  // May wait for a name server, but not for the peer.
  static std::optional<Channel> dial(const std::string& address, const TcpOptions& options);
  static Channel accept(Fd socket, const TcpOptions& options);

  int socket() const { return stream_.fd(); }
  Handshake handshake();

  // How many bytes moved: zero if the socket is not ready, and nothing once it has ended.
  std::optional<size_t> read(MutableByteSpan first, MutableByteSpan then);
  std::optional<size_t> write(ByteSpan bytes, bool more_follows);
  // Unless it encrypts, this gives the kernel the pool's own pages, to read at a time of its
  // choice.
  std::optional<size_t> write(const PoolRange& range);

  bool has_buffered_input() const { return stream_.has_buffered_input(); }
  // False if what was written was copied, or the other end has closed the socket.
  bool may_expose_pool() const { return !encrypts_ && !was_hung_up_; }

  bool is_ready(bool also_for_writing) const;
  Duration round_trip() const;
  void set_priority(Urgency lane);

 private:
  Channel(Fd socket, net::Side side, const TcpOptions& options);

  Handshake agree_on_encryption();
  std::optional<size_t> outcome(ssize_t moved);

  net::Stream stream_;
  const net::Side side_;
  const bool authenticates_;
  const bool encrypts_;
  bool was_hung_up_ = false;
};

}  // namespace poolkv::transfer
