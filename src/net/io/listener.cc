#include "net/io/listener.h"

#include <cerrno>

#include "net/io/socket.h"

namespace poolkv::net {
namespace {

constexpr int kAcceptsPerRound = 8;
constexpr Duration kPauseWhenExhausted = 100ms;

}  // namespace

Listener::Listener(EventLoop& loop, Fd socket, Handler handler)
    : loop_(loop),
      socket_(std::move(socket)),
      handler_(std::move(handler)),
      resume_(loop, [this] { loop_.rewatch(socket_.get(), EPOLLIN); }) {
  loop_.watch(socket_.get(), EPOLLIN, [this](uint32_t) { accept_some(); });
}

Listener::~Listener() {
  loop_.unwatch(socket_.get());
}

void Listener::accept_some() {
  for (int i = 0; i < kAcceptsPerRound; ++i) {
    Address peer;
    Fd accepted(accept4(socket_.get(), peer.get(), &peer.size, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (!accepted) {
      // Out of descriptors or memory, the listener would stay readable and the loop would spin.
      if (errno != EAGAIN && errno != ECONNABORTED) {
        loop_.rewatch(socket_.get(), 0);
        resume_.ring_by(Clock::now() + kPauseWhenExhausted);
      }
      return;
    }
    set_urgent(accepted.get(), true);  // The band is not inherited.
    handler_(std::move(accepted), peer);
  }
}

}  // namespace poolkv::net
