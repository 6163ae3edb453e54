#include "admin/clear.h"

#include <thread>

#include "admin/order.h"
#include "admin/status.h"

namespace poolkv::admin {

Result<> clear_namespace(const Access& access, protocol::Action action, const std::string& name,
                         Duration patience) {
  const Time deadline = Clock::now() + patience;
  const Result<LogIndex> version = commit_order(access, {action, name}, patience);
  if (!version) {
    const Error& error = version.error();
    return Error{
        error.code,
        error.message +
            (error.code == ErrorCode::kOutcomeUnknown
                 ? ". They confirm a clear only once some owner has synced it to its state_dir"
                 : "")};
  }
  const auto holds = [&] {
    const Result<FleetStatus> status = fetch_status(access);
    return status && status->clears_hold_through >= *version;
  };
  while (!holds()) {
    if (Clock::now() >= deadline) {
      return Error{ErrorCode::kOutcomeUnknown,
                   "the order is committed, but some shards have yet to clear the namespace; see "
                   "`poolkv status`"};
    }
    std::this_thread::sleep_for(50ms);
  }
  return {};
}

}  // namespace poolkv::admin
