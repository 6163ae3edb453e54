#include "owner/core/read/prefetches.h"

namespace poolkv::owner {
namespace {

constexpr Duration kLongestPrefetch = 30s;
// Enough to fill a link, and all that a restore can find ahead of it there.
constexpr uint64_t kMostBytesPrefetching = 16 * kMiB;
// As a divisor of the pool: what blocks that nobody has read yet may take from saved values.
constexpr uint64_t kMostEvictedForPrefetches = 8;
constexpr uint64_t kLeastBudgetWorthLookups = 64;  // Likewise a divisor.
constexpr size_t kMostHeldCopiesReviewed = 4096;

}  // namespace

void Prefetches::add(WorkerId worker, const protocol::Prefetch& request) {
  const uint64_t id = ++last_id_;
  if (!line_.join(worker, id)) {
    return;
  }
  Batch& batch = batches_[id] = {request};
  batch.request.deadline = std::min(request.deadline, context_.now + kLongestPrefetch);
  // Or in a flood each chain would have its turn just as its time ran out.
  const Duration left = std::max(batch.request.deadline, context_.now) - context_.now;
  const Time latest_turn = context_.now + (request.after == Digest{} ? left / 2 : left);
  batch.expiry = context_.alarms.set(latest_turn, [this, worker, id] {
    line_.leave(worker, id);
    drop(id);
  });
}

// One batch at a poll, so that a flood of prefixes that are here already keeps no renewal waiting.
void Prefetches::poll() {
  if (can_begin()) {
    begin(line_.take_next());
  }
  if (!run_) {
    return;
  }
  admit(*run_);
  while (run_->started < run_->admitted && fetching_bytes_ < kMostBytesPrefetching) {
    start_next(*run_);
  }
  if (run_->started >= run_->blocks.size()) {
    drop(run_->batch);
  }
}

bool Prefetches::can_begin() const {
  return !run_ && !line_.empty() && fetching_bytes_ < kMostBytesPrefetching;
}

void Prefetches::release_unwanted() {
  auto next = held_.lower_bound(next_to_review_);
  for (size_t count = 0; next != held_.end() && count < kMostHeldCopiesReviewed; ++count) {
    const auto& [copy, until] = next->second;
    if (copy->is_awaited && !copy->ended && context_.now < until) {
      ++next;
    } else {
      held_bytes_ -= charge_of(*copy);
      next = held_.erase(next);
    }
  }
  next_to_review_ = next != held_.end() ? next->first : SlotId{};
}

void Prefetches::give_way() {
  held_.clear();
  held_bytes_ = 0;
  if (run_) {
    drop(run_->batch);
  }
}

// All prefetches together may hold what one worker may, if that much room is free.
uint64_t Prefetches::budget_left() const {
  const uint64_t pool_bytes = context_.identity.pool_bytes;
  const uint64_t free = std::max<int64_t>(copies_.space().room(context_.now).surplus_bytes, 0);
  const uint64_t budget = std::clamp(held_bytes_ + free, pool_bytes / kMostEvictedForPrefetches,
                                     protocol::worker_budget(pool_bytes));
  return budget - std::min(budget, held_bytes_);
}

uint64_t Prefetches::charge_of(const Copy& copy) const {
  return pool::budget_charge(copy.value.size, context_.identity.pool_bytes);
}

void Prefetches::begin(uint64_t id) {
  Batch& batch = batches_.at(id);
  const protocol::Prefetch& request = batch.request;
  batch.expiry = context_.alarms.set(request.deadline, [this, id] { drop(id); });
  Run& run = run_.emplace(Run{.batch = id, .budget_bytes = budget_left()});
  if (run.budget_bytes < context_.identity.pool_bytes / kLeastBudgetWorthLookups ||
      (request.after != Digest{} && !lookups_.granted(request.after) &&
       !lookups_.is_pending(request.after))) {
    return;
  }
  for (const Digest& key : request.keys) {
    if (lookups_.is_full(key)) {
      break;
    }
    const size_t position = run.blocks.size();
    if (!run.blocks.emplace_back(lookups_.granted(key))) {
      lookups_.ask(
          {.key = key, .wants_grant = true, .is_use = true}, request.deadline,
          [this, id, position](const Answer& answer) { on_answer(id, position, answer.copy); },
          {.mirrors = Lookups::MirrorsTurn::kIfLeaderIsLate,
           .takes_unsettled = true,
           .asker = run.lifetime});
    }
  }
}

void Prefetches::on_answer(uint64_t id, size_t position, Hold copy) {
  if (!copy) {
    end_prefix_at(id, position);
    return;
  }
  revalidator_.audit(*copy);  // A mirror's answer has no grant.
  if (run_ && run_->batch == id && position < run_->blocks.size()) {
    run_->blocks[position] = std::move(copy);
  }
}

// At once, since other hosts wait for a relay that holds a copy.
void Prefetches::end_prefix_at(uint64_t id, size_t position) {
  if (run_ && run_->batch == id && position < run_->blocks.size()) {
    run_->blocks.resize(position);
    run_->admitted = std::min(run_->admitted, position);
  }
}

void Prefetches::admit(Run& run) {
  for (; run.admitted < run.blocks.size() && run.blocks[run.admitted]; ++run.admitted) {
    Copy& copy = *run.blocks[run.admitted];
    const bool takes_room = copy.role == Role::kCached && !held_.contains(copy.slot);
    const uint64_t charge = takes_room ? charge_of(copy) : 0;
    if (charge > run.budget_bytes) {
      end_prefix_at(run.batch, run.admitted);
      return;
    }
    run.budget_bytes -= charge;
    copy.is_awaited = true;
  }
}

void Prefetches::start_next(Run& run) {
  const size_t position = run.started++;
  const protocol::Prefetch& request = batches_.at(run.batch).request;
  const Hold copy = run.blocks[position];
  // An owner that knows of every fence needs no list of the sources to trust.
  if (copy->ended || !(copy->whole || fleet_.knows_every_fence(copy->value.key))) {
    end_prefix_at(run.batch, position);
    return;
  }
  const bool is_new = copy->role == Role::kCached && hold(copy, request.deadline);
  if (copy->whole) {
    copies_.note_read(*copy, /*tell_holders=*/true);
  } else if (is_new) {
    fetching_bytes_ += charge_of(*copy);
    fetcher_.fetch(copy, transfer::Urgency::kLargeRead,
                   std::bind_front(&Prefetches::on_fetched, this, run.batch, position, &*copy));
  }
}

// The fetch holds the copy. A further hold would make it wait for room that nobody wants any more.
void Prefetches::on_fetched(uint64_t id, size_t position, const Copy* copy, FetchResult result) {
  fetching_bytes_ -= charge_of(*copy);
  if (result == FetchResult::kWhole) {
    fetched_bytes_ += copy->value.size;
  } else {
    held_bytes_ -= held_.erase(copy->slot) * charge_of(*copy);
    end_prefix_at(id, position);
  }
}

bool Prefetches::hold(const Hold& copy, Time until) {
  const auto [entry, is_new] = held_.try_emplace(copy->slot, Held{copy, until});
  entry->second.until = std::max(entry->second.until, until);
  held_bytes_ += is_new ? charge_of(*copy) : 0;
  return is_new;
}

void Prefetches::drop(uint64_t id) {
  if (run_ && run_->batch == id) {
    run_.reset();
  }
  batches_.erase(id);
}

}  // namespace poolkv::owner
