#pragma once

#include <atomic>
#include <mutex>

#include "master/daemon/server.h"
#include "service/monitor.h"

namespace poolkv::master {

// What the master tells of itself, in its log and over HTTP. The monitor's thread reads a copy, so
// it never waits for the main one.
class HealthReporter {
 public:
  void update(Server& server, Time now);
  service::Vitals for_monitor(service::HttpRoutes pages);
  // For the main thread. Null until this master has read them from the root's log.
  const protocol::Settings* fleet_settings() const {
    return status_.masters.empty() ? nullptr : &status_.settings;
  }

 private:
  void collect(service::Metrics& metrics);
  void log_changes(const Server& server, const consensus::NodeStatus& node, bool caught_up,
                   Time now);

  std::atomic<Time> next_update_ = Clock::now();
  std::optional<Time> next_complaint_;

  std::mutex mutex_;
  protocol::MasterStatus status_;
  consensus::NodeStatus node_;
  uint64_t mirror_loads_ = 0;
  uint64_t refused_reads_ = 0;
};

}  // namespace poolkv::master
