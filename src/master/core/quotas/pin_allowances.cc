#include "master/core/quotas/pin_allowances.h"

#include <map>
#include <ranges>

#include "base/sabotage.h"

namespace poolkv::master {

using protocol::Member;
using protocol::OwnerState;

void PinAllowances::review(std::span<const Member> members, size_t replicas) {
  absl::btree_map<Incarnation, Account> earlier = std::exchange(accounts_, {});
  std::map<std::string_view, uint64_t> machines;
  uint64_t all_pools = 0;
  taking_pools_ = pinned_ = most_ = 0;
  has_heard_all_ = true;
  for (const Member& member : members) {
    if (member.state == OwnerState::kRemoved || *member.identity.is_cache_only) {
      continue;
    }
    machines[member.identity.machine] += member.identity.pool_bytes;
    all_pools += member.identity.pool_bytes;
    taking_pools_ += takes_copies(member) ? member.identity.pool_bytes : 0;
    if (member.state == OwnerState::kSilent) {
      continue;  // Repair brings its pins to the others, where they count.
    }
    if (const auto account = earlier.find(member.incarnation); account != earlier.end()) {
      const auto [pinned, allowed] = account->second;
      change(accounts_[member.incarnation], {pinned, takes_copies(member) ? allowed : 0});
    } else {
      has_heard_all_ = false;
    }
  }
  limit_.reset();
  if (machines.size() > replicas && enforced(Safeguard::kLimitPins)) {
    // Owners that are away take the largest machine's place, so no single failure lowers it.
    const uint64_t largest = std::ranges::max(machines | std::views::values);
    limit_ = std::min(all_pools - largest, taking_pools_) / 100 * protocol::kCrowdedWithPins;
  }
}

void PinAllowances::on_report(const protocol::OwnerReport& report) {
  Account& account = accounts_[report.incarnation];
  change(account, {report.pinned_bytes + *report.awaited_pin_bytes, account.allowed});
}

protocol::PinAllowance PinAllowances::give(const Member& member) {
  if (!limit_) {
    return {.is_known = true};
  }
  if (!has_heard_all_ || !takes_copies(member)) {
    return {};
  }
  Account& account = accounts_[member.incarnation];
  const double left = static_cast<double>(*limit_) - static_cast<double>(pinned_);
  const double share =
      static_cast<double>(member.identity.pool_bytes) / static_cast<double>(taking_pools_);
  const auto fair =
      static_cast<uint64_t>(std::max(static_cast<double>(account.pinned) + left * share, 0.0));
  const uint64_t unpromised = *limit_ - std::min(*limit_, most_ - account.most());
  change(account, {account.pinned, std::min(fair, unpromised)});
  return {.is_known = true, .bytes = account.allowed};
}

void PinAllowances::change(Account& account, Account to) {
  pinned_ += to.pinned - account.pinned;
  most_ += to.most() - account.most();
  account = to;
}

}  // namespace poolkv::master
