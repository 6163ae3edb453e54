#include "owner/core/reclaim/reclaimer.h"

#include <map>

#include "base/check.h"
#include "base/sabotage.h"

namespace poolkv::owner {

namespace {

// About one batch of the scrubber, so that a save's check or a wanted copy never waits for more.
constexpr uint64_t kBytesCheckedAtOnce = 16 * kMiB;
constexpr size_t kMostChecked = 2 * protocol::kMostClaims;  // And not yet claimed.
constexpr size_t kMostWanted = 4096;

}  // namespace

Reclaimer::Reclaimer(Context& context, MasterLinks& links, const Fleet& fleet, Copies& copies,
                     Scrubber& scrubber, const std::vector<Hold>& kept)
    : context_(context),
      fleet_(fleet),
      copies_(copies),
      scrubber_(scrubber),
      claims_(context, links) {
  line_.reserve(kept.size());
  for (const Hold& copy : kept) {
    line_.push_back({copy, Offer(copy), copy->pinned});
  }
  unchecked_ = line_.size();
}

void Reclaimer::on_wanted(const Digest& key) {
  if (!places_.contains(key)) {
    claims_.hurry(key);
  } else if (wanted_.size() < kMostWanted) {
    wanted_.push_back(key);
  }
}

void Reclaimer::on_answer(GroupId shard, WriteId value) {
  if (claimed_.empty() || !claims_.on_answer(shard, value)) {
    return;
  }
  const auto answered = claimed_.extract(value);
  Copy& copy = *answered.mapped().copy;
  if (copy.role == Role::kSaved) {
    ++*context_.counters.reclaimed_copies;
  } else if (copy.offers == 1) {  // Otherwise a repair has taken it up.
    copies_.give_up_grant(copy);
    copies_.end(copy);
  }
}

void Reclaimer::poll() {
  if (!has_begun_ && fleet_.find(context_.self) != nullptr) {
    begin();
  }
  if (!has_begun_) {
    return;
  }
  for (Kept& kept : std::exchange(blocked_, {})) {
    claim(std::move(kept));
  }
  if (checking_ == 0 && !line_.empty()) {
    check_some();
  }
  claims_.poll();
}

bool Reclaimer::is_over() const {
  return has_begun_ &&
         unreclaimed() == (enforced(Safeguard::kAwaitLastClaim) ? 0 : claimed_.size());
}

void Reclaimer::begin() {
  has_begun_ = true;
  if (!line_.empty() && fleet_.find(context_.self)->pool->awaited.empty()) {
    context_.host.on_pool_dropped(
        "the masters do not await it: its owner was removed, or has run with another pool since, "
        "or the upgrade was not finished");
    for (const Kept& kept : std::exchange(line_, {})) {
      copies_.end(*kept.copy);
    }
    unchecked_ = 0;
  }
  // Shard by shard, so that claims fill their batches.
  // Workers wait meanwhile, and a sort would visit each copy many times.
  std::map<std::pair<bool, GroupId>, std::vector<std::pair<Digest, Kept>>> ranks;
  for (Kept& kept : line_) {
    const Digest key = kept.copy->value.key;
    ranks[{kept.is_urgent, context_.shard_of(key)}].emplace_back(key, std::move(kept));
  }
  places_.reserve(line_.size());
  line_.clear();
  for (auto& [rank, copies] : ranks) {
    for (auto& [key, kept] : copies) {
      places_[key] = line_.size();
      line_.push_back(std::move(kept));
    }
  }
}

void Reclaimer::check_some() {
  uint64_t bytes = 0;
  size_t count = claims_.backlog();
  const auto take = [&](Kept& kept) {
    if (kept.copy) {
      places_.erase(kept.copy->value.key);
      bytes += kept.copy->value.size;
      ++count;
      --unchecked_;
      check(std::exchange(kept, {}));
    }
  };
  for (; !wanted_.empty() && bytes < kBytesCheckedAtOnce; wanted_.pop_back()) {
    if (const auto found = places_.find(wanted_.back()); found != places_.end()) {
      line_[found->second].is_urgent = true;
      take(line_[found->second]);
    }
  }
  for (; !line_.empty() && bytes < kBytesCheckedAtOnce && count < kMostChecked; line_.pop_back()) {
    take(line_.back());
  }
  if (line_.empty()) {
    line_.shrink_to_fit();
    places_ = {};
  }
}

void Reclaimer::check(Kept kept) {
  if (!enforced(Safeguard::kCheckBeforeReclaim)) {
    claim(std::move(kept));
    return;
  }
  ++checking_;
  const Hold copy = kept.copy;
  scrubber_.recheck(copy, [this, shared = std::make_shared<Kept>(std::move(kept))] {
    --checking_;
    if (!shared->copy->ended) {
      claim(std::move(*shared));
    }
  });
}

// This run may have come by the value in another way meanwhile.
void Reclaimer::claim(Kept kept) {
  const protocol::Value value = kept.copy->value;
  const Hold other = copies_.find(value.id);
  if (other && other->role == Role::kSaved) {
    copies_.end(*kept.copy);
    return;
  }
  if (claimed_.contains(value.id) || (other && other->role == Role::kPending)) {
    blocked_.push_back(std::move(kept));
    return;
  }
  if (other) {
    copies_.give_up_grant(*other);
    copies_.end(*other);
  }
  POOLKV_CHECK(copies_.adopt(*kept.copy));
  claims_.add({value.key, value.id}, kept.is_urgent);
  claimed_[value.id] = std::move(kept);
}

}  // namespace poolkv::owner
