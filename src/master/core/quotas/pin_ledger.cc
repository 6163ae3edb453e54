#include "master/core/quotas/pin_ledger.h"

#include <utility>

#include "protocol/timing.h"

namespace poolkv::master {
namespace {

// By then the owners have found a new leader, and repeated their claims.
constexpr Duration kTimeToRepeatClaims = 2 * protocol::kRenewalInterval;
// The first pin after a longer pause waits for a commit of the root.
constexpr Duration kIdleClaimantIsKept = 1s;

}  // namespace

protocol::PinVerdicts PinLedger::decide(const protocol::ClaimPins& request,
                                        std::span<const protocol::Namespace> namespaces,
                                        const FleetUsage& usage, Time now) {
  Claimant& claimant = claimants_[request.owner];
  Claims earlier = std::exchange(claimant, {now}).claims;
  protocol::PinVerdicts verdicts;
  for (const auto& [number, space, size, is_granted] : request.claims) {
    if (raw(space) >= namespaces.size() ||
        claimant.claims.size() == protocol::ClaimPins::kMostClaims) {
      continue;
    }
    claimant.claims.insert(earlier.extract(number));
    const Claim fresh{space, protocol::quota_charge(size), now};
    Claim& claim = claimant.claims.try_emplace(number, fresh).first->second;
    const uint64_t quota = namespaces[raw(claim.space)].pin_quota;
    const uint64_t with_it = usage.of(claim.space).pinned_bytes + claim.bytes;
    const bool fits = knows_all_grants_ && with_it + promised_[claim.space] <= quota;
    if (is_granted) {
      grant(claim);
    } else if (claim.is_granted || fits) {
      grant(claim);
      verdicts.granted.push_back(number);
    } else if (with_it > quota && usage.as_of >= claim.since) {  // So an earlier delete counts.
      verdicts.refused.push_back(number);
    }
  }
  end(earlier, now);
  return verdicts;
}

void PinLedger::settle(const FleetUsage& usage, Time now) {
  std::erase_if(claimants_, [&](const auto& entry) {
    const bool is_gone = now - entry.second.last_heard >= protocol::kPinGrantRemembered;
    if (is_gone) {
      end(entry.second.claims, now);
    }
    return is_gone;
  });
  knows_all_grants_ |= usage.as_of >= std::min(last_missed_owner_ + kTimeToRepeatClaims,
                                               opened_ + protocol::kPinGrantRemembered);
  for (; !ended_.empty() && ended_.front().since < usage.as_of; ended_.pop_front()) {
    promised_[ended_.front().space] -= ended_.front().bytes;
  }
}

std::vector<Incarnation> PinLedger::claimants(Time now) const {
  std::vector<Incarnation> owners;
  for (const auto& [owner, claimant] : claimants_) {
    if (!claimant.claims.empty() || now < claimant.last_heard + kIdleClaimantIsKept) {
      owners.push_back(owner);
    }
  }
  return owners;
}

void PinLedger::grant(Claim& claim) {
  if (!std::exchange(claim.is_granted, true)) {
    promised_[claim.space] += claim.bytes;
  }
}

void PinLedger::end(const Claims& claims, Time now) {
  for (const auto& [number, claim] : claims) {
    if (claim.is_granted) {
      ended_.push_back({claim.space, claim.bytes, now});
    }
  }
}

}  // namespace poolkv::master
