// The other end of a link, worked by hand, to do what a transport never would.
#pragma once

#include <fcntl.h>
#include <poll.h>

#include "base/check.h"
#include "net/io/socket.h"
#include "transfer/tcp/wire.h"

namespace poolkv::transfer {

class RawPeer {
 public:
  static RawPeer dial(const Peer& peer) {
    return RawPeer(*net::start_connect(*net::parse_address(peer.address)));
  }

  static RawPeer accept(const Fd& listener) {
    fcntl(listener.get(), F_SETFL, 0);
    return RawPeer(Fd(::accept(listener.get(), nullptr, nullptr)));
  }

  // False once the other end has closed.
  bool write(ByteSpan bytes) {
    return ::send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL) == std::ssize(bytes);
  }

  bool send(const Request& request) {
    Bytes bytes;
    append_request(request, bytes);
    return write(bytes);
  }

  bool reply(const Reply& reply) {
    Bytes bytes;
    append_reply(reply, bytes);
    return write(bytes);
  }

  Ask next_ask() {
    while (true) {
      while (const auto request = reader_.next()) {
        if (const auto* ask = std::get_if<Ask>(&*request)) {
          return *ask;
        }
      }
      const MutableByteSpan room = reader_.room();
      const ssize_t count = recv(socket_.get(), room.data(), room.size(), 0);
      POOLKV_CHECK(count > 0);
      reader_.received(count);
    }
  }

  // Without reading anything. False if it stays open for a generous time.
  bool is_closed_soon() {
    pollfd query{socket_.get(), POLLRDHUP};
    return poll(&query, 1, 60'000) == 1;
  }

 private:
  explicit RawPeer(Fd socket) : socket_(std::move(socket)) { fcntl(socket_.get(), F_SETFL, 0); }

  Fd socket_;
  RequestReader reader_;
};

}  // namespace poolkv::transfer
