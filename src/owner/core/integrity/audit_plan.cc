#include "owner/core/integrity/audit_plan.h"

#include <absl/container/flat_hash_set.h>

#include "base/sabotage.h"

namespace poolkv::owner {

namespace {

using Item = AuditPlan::Item;
using Kind = AuditPlan::Kind;

constexpr size_t kStepsToAskAllShards = 12;
constexpr size_t kGrantsPerStep = 4096;
constexpr size_t kFewestLookupsPerStep = 32;
constexpr size_t kMostStepsToLookUpAll = 2048;  // A pool of small values is audited faster.
// A cache that is read is looked up then, and one that is not is the first to make room. So there
// is no hurry, and a larger fleet looks its caches up no faster than one of this size.
constexpr size_t kOwnersAtFullPace = 16;

// The fingerprints of at most two saved copies, without which the bucket has the leader's sum.
std::optional<std::vector<uint64_t>> find_changed(std::span<const Item> bucket, uint64_t sum) {
  uint64_t difference = sum;
  for (const Item& item : bucket) {
    difference ^= item.kind == Kind::kSaved ? item.fingerprint : 0;
  }
  if (difference == 0 || !enforced(Safeguard::kCompareHoldings)) {
    return std::vector<uint64_t>{};
  }
  absl::flat_hash_set<uint64_t> earlier{0};
  for (const Item& item : bucket) {
    if (item.kind == Kind::kSaved) {
      if (earlier.contains(difference ^ item.fingerprint)) {
        return std::vector{item.fingerprint, difference ^ item.fingerprint};
      }
      earlier.insert(item.fingerprint);
    }
  }
  return std::nullopt;
}

// Takes from `values` until `left` of the calls have been true.
void take_some(std::vector<WriteId>& values, size_t& left, auto use) {
  while (left > 0 && !values.empty()) {
    const WriteId value = values.back();
    values.pop_back();
    left -= use(value) ? 1 : 0;
  }
}

}  // namespace

void AuditPlan::on_holdings(GroupId shard, const protocol::Holdings& holdings) {
  protocol::HoldingSums sums{};
  const bool is_whole = holdings.sums.size() == sums.size();
  std::copy_n(holdings.sums.begin(), is_whole ? sums.size() : 0, sums.begin());
  sort_copies(shard, is_whole ? &sums : nullptr);
}

// Now, since the sums are those of this place in the epoch's messages.
void AuditPlan::sort_copies(GroupId shard, const protocol::HoldingSums* sums) {
  std::array<std::vector<Item>, protocol::kHoldingBuckets> buckets;
  for (const Item& item : hooks_.list(shard)) {
    buckets[item.bucket].push_back(item);
  }
  Audit& audit = audits_[shard];
  const bool may_ask_again = sums != nullptr && audit.questions_left > 1;
  audit = {};
  for (size_t index = 0; index < buckets.size(); ++index) {
    const std::vector<Item>& bucket = buckets[index];
    const auto changed = sums != nullptr ? find_changed(bucket, (*sums)[index]) : std::nullopt;
    // The likeliest difference is a put whose Saved was lost.
    const bool asks_again =
        !changed && may_ask_again && std::ranges::count(bucket, Kind::kUndecided, &Item::kind) > 0;
    audit.owes_question |= asks_again;
    for (const Item& item : bucket) {
      const bool is_saved = item.kind == Kind::kSaved;
      if (item.has_grant || (is_saved && asks_again) ||
          (item.kind == Kind::kUndecided && changed)) {
        continue;
      }
      if (is_saved && changed && std::ranges::count(*changed, item.fingerprint) == 0) {
        audit.confirmed.push_back(item.value);
      } else {
        (item.kind == Kind::kCached ? audit.caches : audit.doubtful).push_back(item.value);
      }
    }
  }
  audit.questions_left = audit.owes_question ? 1 : 0;
}

void AuditPlan::step(size_t copies_held, size_t fleet_size) {
  const size_t lookups = std::max(kFewestLookupsPerStep, copies_held / kMostStepsToLookUpAll);
  const size_t sharers = std::max(fleet_size, kOwnersAtFullPace);
  Allowance left{.questions = 1 + state_.settings.shards / kStepsToAskAllShards,
                 .grants = kGrantsPerStep,
                 .lookups = lookups,
                 .cache_lookups = (lookups * kOwnersAtFullPace + sharers - 1) / sharers};
  // Each is the first in turn, or a shard that keeps failing would starve the others.
  auto next = std::next(audits_.begin(), audits_.empty() ? 0 : ++steps_ % audits_.size());
  for (size_t count = audits_.size(); count > 0; --count) {
    if (links_.can_ask(next->first)) {
      advance(next->first, next->second, left);
    }
    next = std::next(next) != audits_.end() ? std::next(next) : audits_.begin();
  }
  std::erase_if(audits_, [](const auto& entry) { return entry.second.is_over(); });
}

void AuditPlan::advance(GroupId shard, Audit& audit, Allowance& left) {
  take_some(audit.confirmed, left.grants, [&](WriteId value) {
    hooks_.grant_again(shard, value);
    return true;
  });
  if (audit.questions_left == 0 && audit.confirmed.empty()) {
    links_.leave_earlier_lease(shard);
  }
  const auto look_up = std::bind_front(std::cref(hooks_.look_up), shard);
  take_some(audit.doubtful, left.lookups, look_up);
  take_some(audit.caches, left.cache_lookups, look_up);
  if (!audit.owes_question || !audit.confirmed.empty() || !audit.doubtful.empty() ||
      left.questions == 0) {
    return;
  }
  --left.questions;
  audit.owes_question = false;
  links_.send(shard, protocol::AskHoldings{});
}

}  // namespace poolkv::owner
