// The other end of a link, worked by hand, to do what a transport never would.
#pragma once

#include <fcntl.h>
#include <poll.h>

#include "base/check.h"
#include "base/codec.h"
#include "net/io/socket.h"
#include "transfer/tcp/introduction.h"
#include "transfer/tcp/wire.h"

namespace poolkv::transfer {

class RawPeer {
 public:
  static RawPeer dial(const Peer& peer, uint16_t version = kWireVersion) {
    RawPeer dialer(*net::start_connect(*net::parse_address(peer.address)));
    dialer.write(encode(Introduction{.version = version, .wanted = peer.incarnation}));
    dialer.read_introduction();
    return dialer;
  }

  static RawPeer accept(const Fd& listener) {
    fcntl(listener.get(), F_SETFL, 0);
    RawPeer source(Fd(::accept(listener.get(), nullptr, nullptr)));
    source.write(
        encode(Introduction{.speaker = {.incarnation = source.read_introduction().wanted}}));
    return source;
  }

  Bytes frame(const Request& request) {
    Bytes bytes;
    writer_.append(request, kNewestFormat, bytes);
    outgoing_mac_.sign(bytes);
    return bytes;
  }

  // False once the other end has closed.
  bool write(ByteSpan bytes) {
    return ::send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL) == std::ssize(bytes);
  }

  bool send(const Request& request) { return write(frame(request)); }

  bool ask(ByteSpan question) {
    Bytes bytes;
    append_raw_frame(question, bytes);
    outgoing_mac_.sign(bytes);
    return write(bytes);
  }

  bool reply(const Reply& reply) {
    Bytes bytes;
    writer_.append(reply, reader_.format(), bytes);
    outgoing_mac_.sign(bytes);
    return write(bytes);
  }

  Ask next_ask() {
    while (true) {
      while (const auto request = reader_.next(incoming_mac_)) {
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

  void await_input() {
    pollfd query{socket_.get(), POLLIN};
    POOLKV_CHECK(poll(&query, 1, 60'000) == 1);
  }

  // Without reading anything. False if it stays open for a generous time.
  bool is_closed_soon() {
    pollfd query{socket_.get(), POLLRDHUP};
    return poll(&query, 1, 60'000) == 1;
  }

 private:
  explicit RawPeer(Fd socket) : socket_(std::move(socket)) { fcntl(socket_.get(), F_SETFL, 0); }

  Introduction read_introduction() {
    Bytes bytes = encode(Introduction{});
    POOLKV_CHECK(recv(socket_.get(), bytes.data(), bytes.size(), MSG_WAITALL) == std::ssize(bytes));
    return *decode<Introduction>(bytes);
  }

  Fd socket_;
  FrameMac outgoing_mac_;
  FrameMac incoming_mac_;
  RequestReader reader_;
  FrameWriter writer_;
};

}  // namespace poolkv::transfer
