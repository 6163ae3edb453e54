#include "admin/order.h"

namespace poolkv::admin {
namespace {

constexpr Duration kRetryInterval = 500ms;

}  // namespace

Result<> give_order(const Access& access, protocol::Order order, Duration patience) {
  order.nonce = entropy();
  Session session(access);
  bool sent = false;
  std::optional<std::string> verdict;
  session.on_connected = [&](LinkId link) { session.send(link, protocol::AskStatus{}); };
  session.on_message = [&](LinkId link, const protocol::FromMaster& message) {
    const auto* status = std::get_if<protocol::MasterStatus>(&message);
    const auto* result = std::get_if<protocol::OrderResult>(&message);
    if (status != nullptr && status->leads_root) {
      session.send(link, order);
      sent = true;
    } else if (result != nullptr && result->nonce == order.nonce && !verdict) {
      verdict = result->error;
    }
  };
  const Time deadline = Clock::now() + patience;
  while (!session.run_until([&] { return verdict.has_value(); }, Clock::now() + kRetryInterval)) {
    if (Clock::now() >= deadline) {
      return sent ? Error{ErrorCode::kOutcomeUnknown,
                          "the masters did not confirm in time; `poolkv status` shows whether it "
                          "has taken effect"}
                  : Error{ErrorCode::kRefused,
                          "found no master that leads; a majority must run" + session.trouble()};
    }
    session.send_to_all(protocol::AskStatus{});
  }
  return verdict->empty() ? Result<>() : Error{ErrorCode::kRefused, *verdict};
}

}  // namespace poolkv::admin
