#pragma once

#include <thread>

#include "master/core/frontend/frontend.h"
#include "master/daemon/options.h"
#include "net/links/links.h"

namespace poolkv::master {

// Joins one of the core's frontends to a thread, and to the links that the server moves here.
class LinkThread final : net::LinkEvents {
 public:
  LinkThread(const Options& options, const net::Credentials& credentials, Frontend& frontend);

  // For the thread that accepts links.
  size_t link_count() const { return link_count_; }
  net::Links& home_for_one_more();

  void wake() {
    loop_.post([] {});
  }                                                                      // Any thread.
  void require_format(Format oldest) { links_.require_format(oldest); }  // Any thread.
  void send(LinkId link, ByteSpan batch) { links_.send(link, batch); }

 private:
  void run(const std::stop_token& stop);
  void on_link_up(LinkId link, const net::Peer& peer) override;
  bool on_frame(LinkId link, ByteSpan payload) override;
  void on_link_down(LinkId link) override;

  Frontend& frontend_;
  net::EventLoop loop_;
  net::Links links_;
  std::atomic<size_t> link_count_ = 0;
  std::jthread thread_;
};

}  // namespace poolkv::master
