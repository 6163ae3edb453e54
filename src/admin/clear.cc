#include "admin/clear.h"

#include <thread>

#include "admin/order.h"
#include "admin/status.h"
#include "protocol/missing_namespace.h"

namespace poolkv::admin {

Result<bool> clear_namespace(const Access& access, protocol::Action action, const std::string& name,
                             Duration patience) {
  const Time deadline = Clock::now() + patience;
  Result<Verdict> verdict = await_verdict(access, {action, name}, patience);
  // An earlier removal may not hold everywhere yet. It does once the refusal's version does.
  const bool was_gone = verdict && action == protocol::Action::kRemoveNamespace &&
                        verdict->answer.error == protocol::no_such_namespace(name);
  if (was_gone) {
    verdict->answer.error.clear();
  }
  const Result<LogIndex> version =
      verdict ? outcome_of(verdict->answer, verdict->times_sent) : verdict.error();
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
  return !was_gone;
}

}  // namespace poolkv::admin
