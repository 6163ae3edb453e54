#include "master/daemon/link_thread.h"

#include <pthread.h>

#include "base/scheduling.h"

namespace poolkv::master {

LinkThread::LinkThread(const Options& options, const net::Credentials& credentials,
                       Frontend& frontend)
    : frontend_(frontend),
      links_(loop_, {net::Role::kMaster, options.daemon.name}, credentials, *this) {
  loop_.set_spin(options.daemon.spin);
  thread_ = std::jthread([this](const std::stop_token& stop) { run(stop); });
}

net::Links& LinkThread::home_for_one_more() {
  ++link_count_;
  return links_;
}

void LinkThread::run(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "links");
  set_time_slice(kBriefSlice);
  const std::stop_callback on_stop(stop, [this] { wake(); });
  while (!stop.stop_requested()) {
    loop_.run_once(frontend_.poll(Clock::now()));
  }
}

void LinkThread::on_link_up(LinkId link, const net::Peer& peer) {
  const bool is_owner = peer.role == net::Role::kOwner;
  frontend_.on_link_up(link, is_owner ? protocol::Party::kOwner : protocol::Party::kOperator,
                       peer.name, peer.format);
}

bool LinkThread::on_frame(LinkId link, ByteSpan payload) {
  return frontend_.on_batch(link, payload, Clock::now());
}

void LinkThread::on_link_down(LinkId link) {
  frontend_.on_link_down(link);
  --link_count_;
}

}  // namespace poolkv::master
