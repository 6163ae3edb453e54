#include "owner/core/integrity/scrubber.h"

#include "base/sabotage.h"

namespace poolkv::owner {

namespace {

// About 2 ms of reading: few wake-ups, and a recheck never waits long behind it.
constexpr uint64_t kBytesPerBatch = 16 * kMiB;
// A tiny value costs its cache misses and its turn under the core's lock, whatever its size.
constexpr uint64_t kLeastCost = 32 * kKiB;
constexpr size_t kMostSlotsPerBatch = 2048;
constexpr Duration kRestBetweenLaps = 1s;  // A nearly empty pool is not read over and over.

// Long enough for a device's write to land, if its worker has committed too soon. See
// journal/bad-copies.md.
constexpr Duration kFreshDelay = 100ms;
// Fresh values are checked in batches, which share a wake-up.
constexpr Duration kFreshSlack = 25ms;
constexpr size_t kMostFresh = 65536;  // Any more are left to the lap.

constexpr size_t kMostWaiters = 65536;  // Any more must ask again.

bool can_check(const Copy* copy) {
  return copy != nullptr && copy->whole && !copy->ended;
}

}  // namespace

void Scrubber::Batch::add(const Copy& copy, Item item) {
  items.push_back(std::move(item));
  extents.push_back(*copy.extent);
  expected.push_back(copy.value.checksum);
  cost += std::max<uint64_t>(copy.value.size, kLeastCost);
}

bool Scrubber::Batch::is_full() const {
  return cost >= kBytesPerBatch;
}

void Scrubber::check_soon(WriteId value) {
  const Copy* copy = copies_.peek(value);
  if (copy != nullptr && copy->was_filled_in_place && rate_ > 0 && fresh_.size() < kMostFresh) {
    fresh_.emplace_back(context_.now + kFreshDelay, value);
  }
}

bool Scrubber::suspect(WriteId value) {
  if (!can_check(copies_.peek(value))) {
    return false;
  }
  const Hold copy = copies_.find(value);
  if (std::exchange(copy->integrity, Integrity::kSuspected) != Integrity::kSuspected) {
    recheck(copy, [] {});
  }
  return true;
}

void Scrubber::recheck(const Hold& copy, std::function<void()> done) {
  rechecks_.push_back({copy->value.id, copy, std::move(done)});
}

void Scrubber::verify(WriteId value, Time expires, std::function<void()> done) {
  if (waiters_ == kMostWaiters) {
    return;
  }
  ++waiters_;
  const auto [wanted, is_new] = wanted_.try_emplace(value);
  wanted->second.waiters.push_back(std::move(done));
  wanted->second.expires = std::max(wanted->second.expires, expires);
  if (is_new) {
    wanted_order_.push_back(value);
  }
}

void Scrubber::poll() {
  if (!batch_.items.empty()) {
    return;
  }
  if (!rechecks_.empty()) {
    add_rechecks();
  } else if (rate_ > 0 && context_.now >= lap_resumes_ && enforced(Safeguard::kScrub)) {
    add_next_of_lap();
  } else if (!fresh_.empty() && context_.now >= fresh_.front().first + kFreshSlack) {
    add_fresh();
  }
  batch_.is_for_saves = batch_.items.empty();
  if (batch_.is_for_saves) {
    add_wanted();
  }
  if (!batch_.items.empty()) {
    context_.host.start_checks(batch_.extents);
  }
}

void Scrubber::add_rechecks() {
  for (; !rechecks_.empty() && !batch_.is_full(); rechecks_.pop_front()) {
    const Copy& copy = *rechecks_.front().copy;
    batch_.add(copy, std::move(rechecks_.front()));
  }
}

void Scrubber::add_next_of_lap() {
  const size_t end = std::min(copies_.slot_count(), next_slot_ + kMostSlotsPerBatch);
  for (; next_slot_ < end && !batch_.is_full(); ++next_slot_) {
    if (const Copy& copy = copies_.by_slot()[next_slot_]; can_check(&copy)) {
      batch_.add(copy, {copy.value.id});
    }
  }
  lap_resumes_ = context_.now + std::chrono::microseconds(batch_.cost * 1'000'000 / rate_);
  if (next_slot_ == copies_.slot_count()) {
    next_slot_ = 0;
    lap_resumes_ += kRestBetweenLaps;
  }
  wake_up_ = context_.alarms.set(lap_resumes_, [] {});  // The poll after it goes on.
}

void Scrubber::add_fresh() {
  for (; !fresh_.empty() && context_.now >= fresh_.front().first && !batch_.is_full();
       fresh_.pop_front()) {
    if (const Copy* copy = copies_.peek(fresh_.front().second); can_check(copy)) {
      batch_.add(*copy, {copy->value.id});
    }
  }
}

void Scrubber::add_wanted() {
  while (!wanted_order_.empty() && !batch_.is_full()) {
    const WriteId value = wanted_order_.front();
    wanted_order_.pop_front();
    Wanted wanted = std::move(wanted_.extract(value).mapped());
    waiters_ -= wanted.waiters.size();
    auto tell_all = [waiters = std::move(wanted.waiters)] {
      for (const auto& done : waiters) {
        done();
      }
    };
    if (!can_check(copies_.peek(value))) {
      tell_all();
    } else if (context_.now < wanted.expires) {
      const Hold copy = copies_.find(value);
      batch_.add(*copy, {value, copy, std::move(tell_all)});
    }
  }
}

void Scrubber::on_checked(const std::vector<Checksum>& found) {
  const Batch batch = std::exchange(batch_, {});
  for (size_t index = 0; index < batch.items.size(); ++index) {
    const Item& item = batch.items[index];
    const bool is_good = found.at(index).matches(batch.expected[index]);
    if (!is_good && item.copy) {
      condemn(*item.copy);
    } else if (!is_good) {
      suspect(item.value);
    } else if (item.copy) {
      item.copy->ieee_as_read = *found[index].ieee;
    }
    context_.counters.scrubbed_bytes += batch.is_for_saves ? 0 : batch.extents[index].size;
  }
  for (const Item& item : batch.items) {
    if (!item.copy) {
      continue;
    }
    // A save's check may have begun before the suspicion, whose own recheck is still to come.
    if (item.copy->integrity == Integrity::kSuspected && !batch.is_for_saves) {
      item.copy->integrity = Integrity::kTrusted;
    }
    item.done();
  }
}

void Scrubber::condemn(Copy& copy) {
  if (std::exchange(copy.integrity, Integrity::kDamaged) == Integrity::kDamaged) {
    return;
  }
  ++context_.counters.damaged_copies;
  context_.host.on_bad_copy(copy.value, BadCopy::kDamaged);
  // A pending copy is disowned only when its write has named it: the shard always says so then.
  if (copy.role == Role::kSaved && !copy.ended && !copies_.is_on_disk(copy.value.id)) {
    lost_copy_reports_.disown(copy.value);
  }
  copies_.give_up_grant(copy);
  copies_.end(copy);
}

}  // namespace poolkv::owner
