#pragma once

#include <future>
#include <thread>

#include "admin/status.h"
#include "service/http_server.h"

namespace poolkv::admin {

// A master's read-only page, at / and /status.json. It asks the other masters only while somebody
// is looking, and no more often for many viewers than for one.
class StatusPage {
 public:
  explicit StatusPage(Access access) : access_(std::move(access)) {}

  service::HttpRoutes routes();

 private:
  struct Snapshot {
    Time taken;
    service::HttpResponse response;
  };

  service::HttpResponse current_status();
  Snapshot take_snapshot() const;

  const Access access_;
  Snapshot latest_;
  std::future<Snapshot> next_;
  std::jthread asker_;
};

}  // namespace poolkv::admin
