#include "admin/order.h"

#include "admin/status.h"

namespace poolkv::admin {
namespace {

constexpr Duration kRetryInterval = 500ms;
// An order that is on its way may work, so its answer is worth a failover or two more.
constexpr Duration kPatienceWithAnswer = 30s;

Error no_leader(const std::string& trouble) {
  return {ErrorCode::kRefused, "found no master that leads; a majority must run" + trouble};
}

// The one that `poolkv status` shows. A stray master leads a root too.
Result<protocol::FleetId> intended_fleet(const Access& access) {
  const auto survey = fetch_survey(access);
  if (!survey) {
    return survey.error();
  }
  return std::ranges::max_element(survey->answers, {}, &protocol::MasterStatus::fleet)->fleet;
}

}  // namespace

Result<LogIndex> outcome_of(const protocol::OrderResult& answer, size_t times_sent) {
  if (answer.error.empty()) {
    return *answer.version;
  }
  if (const bool is_committed = *answer.version != LogIndex{}; is_committed || times_sent <= 1) {
    return Error{ErrorCode::kRefused, answer.error};
  }
  return Error{ErrorCode::kOutcomeUnknown,
               "the order had to be sent again, and may yet take effect; run this again. One "
               "master objected: " +
                   answer.error};
}

Result<> give_order(const Access& access, protocol::Order order, Duration patience) {
  const Result<Verdict> verdict = await_verdict(access, std::move(order), patience);
  const Result<LogIndex> version =
      verdict ? outcome_of(verdict->answer, verdict->times_sent) : verdict.error();
  return version ? Result<>() : version.error();
}

Result<Verdict> await_verdict(const Access& access, protocol::Order order, Duration patience) {
  order.nonce = entropy();
  Time deadline = Clock::now() + patience;
  Result<protocol::FleetId> fleet = intended_fleet(access);
  Session session(access);
  size_t sent = 0;
  bool was_overtaken = false;
  std::optional<protocol::OrderResult> verdict;
  session.on_connected = [&](LinkId link) { session.send(link, protocol::AskStatus{}); };
  session.on_message = [&](LinkId link, const protocol::FromMaster& message) {
    const auto* status = std::get_if<protocol::MasterStatus>(&message);
    const auto* result = std::get_if<protocol::OrderResult>(&message);
    if (status != nullptr && status->leads_root && fleet && status->fleet == *fleet) {
      if (sent == 0) {
        order.given_at = status->version;
      }
      order.status_told_at = *status->formats->told_at;
      session.send(link, order);
      if (sent++ == 0 && !was_overtaken) {
        deadline = std::max(deadline, Clock::now() + kPatienceWithAnswer);
      }
    } else if (result != nullptr && result->nonce == order.nonce && !verdict) {
      if (result->error == protocol::kOrderOvertaken) {  // But it is still wanted.
        was_overtaken = true;
        sent = 0;
        order.nonce = entropy();
        session.send(link, protocol::AskStatus{});
      } else {
        verdict = *result;
      }
    }
  };
  while (!session.run_until([&] { return verdict.has_value(); }, Clock::now() + kRetryInterval)) {
    if (Clock::now() >= deadline) {
      return sent > 0
                 ? Error{ErrorCode::kOutcomeUnknown,
                         "the masters did not confirm in time, and the order may yet take effect; "
                         "see `poolkv status`, or run this again"}
                 : no_leader(fleet ? session.trouble() : "\n  " + fleet.error().message);
    }
    if (sent == 0) {
      fleet = intended_fleet(access);
    }
    session.send_to_all(protocol::AskStatus{});
  }
  return Verdict{*verdict, sent};
}

}  // namespace poolkv::admin
