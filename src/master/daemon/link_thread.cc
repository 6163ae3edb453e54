#include "master/daemon/link_thread.h"

#include <pthread.h>

#include "base/scheduling.h"

namespace poolkv::master {
namespace {

// A few times the gap between a crowded thread's frames.
constexpr Duration kCrowdedSpin = 100us;
constexpr Duration kCrowdedSlice = 3ms;

}  // namespace

LinkThread::LinkThread(const Options& options, const net::Credentials& credentials,
                       Frontend& frontend)
    : frontend_(frontend),
      least_spin_(options.daemon.spin),
      links_(loop_, {net::Role::kMaster, options.daemon.name}, credentials, *this) {
  thread_ = std::jthread([this](const std::stop_token& stop) { run(stop); });
}

net::Links& LinkThread::home_for_one_more() {
  ++link_count_;
  return links_;
}

void LinkThread::run(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "links");
  bool is_crowded = false;
  fit_scheduling(is_crowded);
  const std::stop_callback on_stop(stop, [this] { wake(); });
  while (!stop.stop_requested()) {
    const Time next = frontend_.poll(Clock::now());
    if (is_crowded != frontend_.is_crowded()) {
      is_crowded = !is_crowded;
      fit_scheduling(is_crowded);
    }
    loop_.run_once(next);
  }
}

// A quiet thread sleeps, and takes a core as soon as it wakes. A crowded one polls instead, and
// takes no core from another, which may be holding a lane that a writer would then wait for.
void LinkThread::fit_scheduling(bool is_crowded) {
  loop_.set_spin(std::max(least_spin_, is_crowded ? kCrowdedSpin : 0s));
  set_time_slice(is_crowded ? kCrowdedSlice : kBriefSlice,
                 is_crowded ? Waking::kInTurn : Waking::kAtOnce);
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
