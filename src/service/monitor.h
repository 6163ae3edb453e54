#pragma once

#include <thread>

#include "protocol/fleet.h"
#include "service/daemon.h"
#include "service/http_server.h"
#include "service/metrics.h"

namespace poolkv::service {

// What a daemon tells of itself. Called on the monitor's thread.
struct Vitals {
  std::function<Time()> last_turn;  // Of its main thread. This must wait for no lock of that one.
  std::function<bool()> is_ready;
  std::function<protocol::FleetId()> fleet;
  std::function<void(Metrics&)> collect;
  HttpRoutes pages;  // Any besides the usual three.
};

// Serves /metrics, /healthz and /readyz on a thread of its own, until it is destroyed.
class Monitor {
 public:
  Monitor(Endpoints& endpoints, Vitals vitals);  // Takes the HTTP socket.
  ~Monitor();

 private:
  net::EventLoop loop_;
  HttpServer server_;
  std::jthread thread_;
};

}  // namespace poolkv::service
