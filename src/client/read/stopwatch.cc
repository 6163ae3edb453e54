#include "client/read/stopwatch.h"

#include "client/attach/connection.h"

namespace poolkv::client {
namespace {

thread_local protocol::ReadTimes times_of_this_thread;
thread_local size_t local_copies_of_this_thread = 0;

}  // namespace

void Stopwatch::note_request(Time sent, const protocol::ReadDone* reply) {
  has_asked_ = true;
  Time idle_since = std::max(sent, busy_until_);
  if (reply != nullptr) {
    times_ += reply->times;
    times_.queueing += std::max(reply->answered - total(reply->times) - sent, Duration());
    idle_since = std::max(idle_since, reply->answered);
  }
  times_.queueing += std::max(Clock::now() - idle_since, Duration());
}

void Stopwatch::note_copy(Time since) {
  busy_until_ = Clock::now();
  times_.copy += busy_until_ - since;
}

void Stopwatch::note_transfer(Time since) {
  busy_until_ = Clock::now();
  times_.transfer += busy_until_ - since;
}

void Stopwatch::report(Connection& connection) const {
  if (!has_asked_) {
    return;
  }
  times_of_this_thread += times_;
  if (const AttachmentGuard owner = connection.try_acquire()) {
    owner->read_histograms().record(Clock::now() - began_, times_);
  }
}

protocol::ReadTimes take_read_times() {
  return std::exchange(times_of_this_thread, {});
}

void count_local_copy() {
  ++local_copies_of_this_thread;
}

size_t take_local_copies() {
  return std::exchange(local_copies_of_this_thread, 0);
}

}  // namespace poolkv::client
