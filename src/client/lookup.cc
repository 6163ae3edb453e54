#include "client/lookup.h"

#include "client/errors.h"

namespace poolkv::client {
namespace {

using protocol::ReadMode;
using protocol::ReadStatus;

ReadMode mode_for(Want want) {
  switch (want) {
    case Want::kEach:
      return ReadMode::kEach;
    case Want::kPrefix:
      return ReadMode::kPrefix;
    case Want::kUsablePrefix:
      return ReadMode::kProbePrefix;
    default:
      return ReadMode::kProbe;
  }
}

bool is_exact(Want want) {
  return want == Want::kEach || want == Want::kPresence || want == Want::kCopies;
}

bool is_open(const Finding& finding) {
  return finding.status == ReadStatus::kSkipped && !finding.error;
}

bool find_locally(Attachment& owner, const Digest& key, Want want, Finding& finding) {
  const bool wants_bytes = !is_probe(mode_for(want));
  if (wants_bytes) {
    finding.view = owner.hit(key);
  }
  if (wants_bytes ? finding.view.has_value() : want != Want::kCopies && owner.has_locally(key)) {
    finding.status = ReadStatus::kLocal;
  }
  return !is_open(finding);
}

// False if the attachment was retired under it, which leaves the finding open.
bool take_result(Attachment& owner, const Digest& key, protocol::ReadResult result,
                 Finding& finding) {
  using enum ReadStatus;
  if (is_leased(result.status)) {
    finding.view = owner.open_view(result.slot, result.extent, result.status == kLocal);
    if (!finding.view && owner.channel().is_closed()) {
      return false;
    }
    result.status = finding.view ? result.status : kOverBudget;
  }
  finding.status = result.status;
  if (!is_found(result.status) && result.status != kMissing && result.status != kUnsettled) {
    finding.error = read_error(result.status, owner.limits());
    finding.merely_late = result.status != kOverBudget && owner.is_served(key);
  }
  return true;
}

// The owner charges every block to the budget, even those that another thread has paid for in the
// meantime. So its refusal stands only once a round brings nothing, and the block is not at hand.
bool take_results(Attachment& owner, const protocol::ReadDone& reply, std::span<const Digest> keys,
                  Want want, std::span<Finding* const> findings) {
  bool is_complete = true;
  bool has_gained = false;
  for (size_t i = 0; i < findings.size(); ++i) {
    const protocol::ReadResult& result = reply.results.at(i);
    if (result.status == ReadStatus::kOverBudget &&
        (has_gained || find_locally(owner, keys[i], want, *findings[i]))) {
      is_complete = false;
      if (want == Want::kPrefix) {
        break;
      }
    } else if (!take_result(owner, keys[i], result, *findings[i])) {
      is_complete = false;
    }
    has_gained = has_gained || findings[i]->view;
  }
  return is_complete;
}

// False if some findings are still open, and should be asked for again.
bool ask_owner(Attachment& owner, Keys keys, Want want, Deadline& deadline,
               const Meanwhile& meanwhile, std::span<Finding> findings) {
  std::vector<Digest> digests;
  std::vector<Finding*> asked;
  for (size_t i = 0; i < keys.size(); ++i) {
    if (!is_open(findings[i])) {
      continue;
    }
    const Digest key = owner.digest(keys[i]);
    // A hit beyond a gap in a prefix could use up the budget that the gap needs.
    const bool may_hit = want != Want::kPrefix || asked.empty();
    if (!may_hit || !find_locally(owner, key, want, findings[i])) {
      digests.push_back(key);
      asked.push_back(&findings[i]);
    }
  }
  if (asked.empty()) {
    return true;
  }
  const Time sent = Clock::now();
  const uint64_t budget = owner.budget_left();
  protocol::Read request{
      .mode = mode_for(want), .budget_bytes = budget, .keys = digests, .is_exact = is_exact(want)};
  std::optional<Call> call = owner.channel().start(std::move(request), deadline);
  if (call && meanwhile) {
    call->work_until_answered([&] { return meanwhile(owner); }, deadline);
  }
  const auto reply = call ? call->wait<protocol::ReadDone>(deadline) : std::nullopt;
  deadline.stopwatch().note_request(sent, reply ? &*reply : nullptr);
  if (reply) {
    for (size_t i = 0; i < asked.size(); ++i) {
      asked[i]->is_beyond_budget = budget == owner.limits().budget_bytes &&
                                   reply->results.at(i).status == ReadStatus::kOverBudget;
    }
    return take_results(owner, *reply, digests, want, asked);
  }
  if (owner.channel().is_closed()) {
    return false;
  }
  for (size_t i = 0; i < asked.size(); ++i) {
    asked[i]->error = no_answer_error(ErrorCode::kRetry, /*connection_lost=*/false);
    asked[i]->merely_late = owner.is_served(digests[i]);
  }
  return true;
}

}  // namespace

std::vector<Finding> look_up(Connection& connection, Keys keys, Want want, Deadline& deadline,
                             const Meanwhile& meanwhile) {
  std::vector<Finding> findings(keys.size());
  for (size_t i = 0; i < keys.size(); ++i) {
    if (const Result<> valid = check_key(keys[i]); !valid) {
      findings[i].error = valid.error();
    }
  }
  Result<AttachmentGuard> owner = connection.acquire(deadline);
  while (owner && !ask_owner(**owner, keys, want, deadline, meanwhile, findings)) {
    owner->reset();
    owner = connection.acquire(deadline);
  }
  for (Finding& finding : findings) {
    if (is_open(finding)) {
      finding.error = owner.error();
    }
  }
  return findings;
}

}  // namespace poolkv::client
