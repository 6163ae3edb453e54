#pragma once

#include <thread>

#include "master/daemon/older_daemons.h"
#include "net/links/links.h"

namespace poolkv::master {

// Accepts links and shakes hands on a thread of its own, since strangers decide what that costs.
// A peer that has proved its role and greeted moves on to its home.
class Acceptor final : net::LinkEvents {
 public:
  using Homes = std::function<net::Links&(const net::Peer&)>;  // Called on this thread.

  Acceptor(const std::string& name, Format oldest, const net::Credentials& credentials, Fd socket,
           OlderDaemons& older_daemons, Homes homes);
  ~Acceptor() override { loop_.stop(); }

  void require_format(Format oldest) { links_.require_format(oldest); }  // Any thread.

 private:
  Result<> vet(net::Role role, FormatRange offered) override {
    return older_daemons_.vet(role, offered);
  }
  net::Links* home_for(const net::Peer& peer) override { return &homes_(peer); }
  // No link stays long enough for these.
  void on_link_up(LinkId /*link*/, const net::Peer& /*peer*/) override {}
  bool on_frame(LinkId /*link*/, ByteSpan /*payload*/) override { return false; }
  void on_link_down(LinkId /*link*/) override {}

  OlderDaemons& older_daemons_;
  const Homes homes_;
  net::EventLoop loop_;
  net::Links links_;
  net::Timer ticker_{loop_, OlderDaemons::kTick, [this] { older_daemons_.on_tick(); }};
  std::jthread thread_;
};

}  // namespace poolkv::master
