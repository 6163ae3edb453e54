#pragma once

#include "protocol/worker.h"

namespace poolkv::client {

class Connection;

// Where the time of one call goes.
class Stopwatch {
 public:
  explicit Stopwatch(Time now) : began_(now) {}

  // The wait for a request has ended. Without a `reply`, all of it counts as queueing.
  void note_request(Time sent, const protocol::ReadDone* reply);
  // The worker was busy with blocks that it had, from then until now.
  void note_copy(Time since);
  void note_transfer(Time since);  // The same, with some that it received itself.
  // Counts the call in its owner's metrics, unless it never asked the owner.
  void report(Connection& connection) const;

 private:
  Time began_;
  Time busy_until_;
  protocol::ReadTimes times_;
  bool has_asked_ = false;
};

// Reports a read as it returns.
class ReportAtEnd {
 public:
  ReportAtEnd(Connection& connection, const Stopwatch& stopwatch)
      : connection_(connection), stopwatch_(stopwatch) {}
  ReportAtEnd(const ReportAtEnd&) = delete;
  ~ReportAtEnd() { stopwatch_.report(connection_); }

 private:
  Connection& connection_;
  const Stopwatch& stopwatch_;
};

// The sum of what this thread has reported since it last asked, for benchmarks.
protocol::ReadTimes take_read_times();

// The same for values that reached the caller's buffers without crossing the network. A view says
// so itself.
void count_local_copy();
size_t take_local_copies();

}  // namespace poolkv::client
