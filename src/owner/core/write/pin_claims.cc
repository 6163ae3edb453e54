#include "owner/core/write/pin_claims.h"

#include <ranges>

namespace poolkv::owner {
namespace {

constexpr Duration kRepeatClaimsAfter = 20ms;
// A message has every claim. This keeps many small pins from swamping the root's leader.
constexpr Duration kPausePerClaim = 50us;

}  // namespace

void PinClaims::Withdraw::operator()(PinClaims* claims) const {
  claims->claims_.erase(number);
  claims->has_news_ = true;
}

bool PinClaims::is_needed(protocol::NamespaceId space) const {
  return context_.namespaces.at(space).pin_quota != protocol::kNoQuota;
}

PinClaims::Claim PinClaims::claim(protocol::NamespaceId space, uint32_t size, Done done) {
  const uint64_t number = ++last_number_;
  claims_[number] = {{number, space, size}, std::move(done)};
  has_news_ = true;
  return {this, Withdraw{number}};
}

void PinClaims::on_verdicts(const protocol::PinVerdicts& verdicts) {
  for (const uint64_t number : verdicts.granted) {
    decide(number, true);
  }
  for (const uint64_t number : verdicts.refused) {
    decide(number, false);
  }
}

void PinClaims::decide(uint64_t number, bool is_granted) {
  if (const auto found = claims_.find(number); found != claims_.end() && found->second.done) {
    found->second.claim.is_granted = is_granted;
    std::exchange(found->second.done, nullptr)(is_granted);
  }
}

void PinClaims::poll() {
  const auto count = std::min<int64_t>(std::ssize(claims_), protocol::ClaimPins::kMostClaims);
  const Duration pause = count * kPausePerClaim + (has_news_ ? 0s : kRepeatClaimsAfter);
  if ((count == 0 && !has_news_) || context_.now < sent_at_ + pause) {
    return;
  }
  protocol::ClaimPins request{context_.self};
  for (const Entry& entry : claims_ | std::views::values | std::views::take(count)) {
    request.claims.push_back(entry.claim);
  }
  links_.send_to_root(request);
  has_news_ = false;
  sent_at_ = context_.now;
}

}  // namespace poolkv::owner
