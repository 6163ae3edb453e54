#include "admin/status_page.h"

#include "admin/json.h"
#include "base/thread.h"

namespace poolkv::admin {
namespace {

constexpr Duration kFreshFor = 500ms;
constexpr Duration kUsableFor = 3s;
constexpr Duration kPatienceWithMasters = 1s;
constexpr Duration kLongestHoldUp = 200ms;  // The same thread answers the health checks.

constexpr char kHtml[] =
#include "status_page.html.inc"
    ;

}  // namespace

service::HttpRoutes StatusPage::routes() {
  return {{"/",
           [] {
             return service::HttpResponse{200, kHtml, "text/html; charset=utf-8"};
           }},
          {"/status.json", [this] { return current_status(); }}};
}

service::HttpResponse StatusPage::current_status() {
  const auto adopt_next = [&](Duration patience) {
    if (next_.valid() && next_.wait_for(patience) == std::future_status::ready) {
      latest_ = next_.get();
    }
  };
  adopt_next(0s);
  if (!next_.valid() && Clock::now() > latest_.taken + kFreshFor) {
    std::packaged_task<Snapshot()> task([this] { return take_snapshot(); });
    next_ = task.get_future();
    asker_ = try_thread(std::move(task));
    if (!asker_.joinable()) {
      next_ = {};
      return {503, "This master cannot start a thread. Raise its limit on tasks.\n"};
    }
    adopt_next(kLongestHoldUp);
  }
  if (Clock::now() > latest_.taken + kUsableFor) {
    return {503, "The masters are being asked. Try again in a second.\n"};
  }
  return latest_.response;
}

StatusPage::Snapshot StatusPage::take_snapshot() const {
  const Result<FleetStatus> status = fetch_status(access_, kPatienceWithMasters);
  if (!status) {
    return {Clock::now(), {503, status.error().message + "\n"}};
  }
  return {Clock::now(), {200, to_json(*status), "application/json"}};
}

}  // namespace poolkv::admin
