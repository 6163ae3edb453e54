#pragma once

#include "net/io/address.h"
#include "net/io/timer.h"

namespace poolkv::net {

// Accepts connections, a few in each round so that a flood of them cannot starve the loop.
class Listener {
 public:
  using Handler = std::function<void(Fd socket, const Address& peer)>;

  // `socket` is from `listen_on`.
  Listener(EventLoop& loop, Fd socket, Handler handler);
  ~Listener();

 private:
  void accept_some();

  EventLoop& loop_;
  Fd socket_;
  Handler handler_;
  Timer resume_;
};

}  // namespace poolkv::net
