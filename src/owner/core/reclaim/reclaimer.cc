#include "owner/core/reclaim/reclaimer.h"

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
                     Scrubber& scrubber, KeptLine line)
    : context_(context),
      fleet_(fleet),
      copies_(copies),
      scrubber_(scrubber),
      claims_(context, links),
      line_(std::move(line)) {}

void Reclaimer::on_wanted(const Digest& key) {
  if (!line_.contains(key)) {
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
  for (KeptCopy& kept : std::exchange(blocked_, {})) {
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
    while (!line_.empty()) {
      copies_.end(*line_.take_next().copy);
    }
  }
}

void Reclaimer::check_some() {
  uint64_t bytes = 0;
  size_t count = claims_.backlog();
  const auto take = [&](KeptCopy kept) {
    bytes += kept.copy->value.size;
    ++count;
    check(std::move(kept));
  };
  for (; !wanted_.empty() && bytes < kBytesCheckedAtOnce; wanted_.pop_back()) {
    if (std::optional<KeptCopy> kept = line_.take(wanted_.back())) {
      kept->is_urgent = true;
      take(*std::move(kept));
    }
  }
  while (!line_.empty() && bytes < kBytesCheckedAtOnce && count < kMostChecked) {
    take(line_.take_next());
  }
}

void Reclaimer::check(KeptCopy kept) {
  if (!enforced(Safeguard::kCheckBeforeReclaim)) {
    claim(std::move(kept));
    return;
  }
  ++checking_;
  const Hold copy = kept.copy;
  scrubber_.recheck(copy, [this, shared = std::make_shared<KeptCopy>(std::move(kept))] {
    --checking_;
    if (!shared->copy->ended) {
      claim(std::move(*shared));
    }
  });
}

// This run may have come by the value in another way meanwhile.
void Reclaimer::claim(KeptCopy kept) {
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
