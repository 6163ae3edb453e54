#include "owner/core/write/save_credit.h"

#include <cmath>

namespace poolkv::owner {

namespace {

// The credit is what the host delivers in this time, which is several times what a calm save takes.
constexpr Duration kCreditLasts = 100ms;
constexpr Duration kRateFades = 250ms;
constexpr Duration kFirstGuess = 10ms;  // Of how long the most credit lasts.

// A backlog after a restart or a stall goes by itself, and the rate then says little. So a line is
// taken to last for at most this share of the time that it has stood.
constexpr double kShareOfAge = 0.25;

// These two are divisors. The least is for fleets whose saves are slow even one at a time.
constexpr uint64_t kMostOfPool = 24;
constexpr uint64_t kLeastOfMost = 8;
// More than this only lengthens the queues on the links.
constexpr uint64_t kMostCredit = 256 * kMiB;

}  // namespace

void SaveCredit::Release::operator()(SaveCredit* credit) const {
  if ((account->at(entry) -= bytes) == 0) {
    account->erase(entry);
  }
  credit->may_move_ = true;
}

SaveCredit::SaveCredit(Context& context, const MasterLinks& links)
    : context_(context),
      links_(links),
      most_(std::min(context.identity.pool_bytes / kMostOfPool, kMostCredit)),
      delivered_(static_cast<double>(most_)),
      seconds_(in_seconds(kFirstGuess)) {}

SaveCredit::Waiter SaveCredit::waiter_for(std::span<const uint32_t> sizes, Done done) {
  Waiter waiter{.done = std::move(done)};
  for (const uint32_t size : sizes) {
    waiter.largest = std::max(waiter.largest, charge_for(size));
    waiter.bytes += charge_for(size);
  }
  return waiter;
}

void SaveCredit::enter(const Deadline& deadline, std::span<const uint32_t> sizes, Done done) {
  Waiter fresh = waiter_for(sizes, std::move(done));
  fresh.worker = deadline.worker;
  if (!has_line()) {
    if (!is_shut() && admits(fresh.worker, fresh.largest, taken_from_all())) {
      fresh.done(true);
      return;
    }
    line_began_ = measured_at_ = context_.now;
  }
  bytes_in_line_ += fresh.bytes;
  may_move_ = true;
  const auto waiter = line_.insert(line_.end(), std::move(fresh));
  waiter->deadline = context_.alarms.set(deadline, [this, waiter] { leave(waiter, false); });
}

void SaveCredit::enter_again(std::span<const uint32_t> sizes, Done done) {
  Waiter fresh = waiter_for(sizes, std::move(done));
  if (returning_.empty() && admits_again(fresh)) {
    fresh.done(true);
    return;
  }
  if (!has_line()) {
    line_began_ = measured_at_ = context_.now;
  }
  bytes_in_line_ += fresh.bytes;
  returning_.push_back(std::move(fresh));
}

bool SaveCredit::would_wait_beyond(Duration patience, WorkerId worker,
                                   std::span<const uint32_t> sizes) {
  if (sizes.empty() || expected_wait() <= patience) {
    return false;
  }
  poll();  // Those who are left may wait for what this write does not need.
  return has_line() &&
         (is_shut() || !admits(worker, charge_for(std::ranges::max(sizes)), taken_from_all()));
}

Duration SaveCredit::expected_wait() const {
  const double most = kShareOfAge * in_seconds(context_.now - line_began_);
  const double seconds = std::min(static_cast<double>(bytes_in_line_) / bytes_per_second(), most);
  return std::chrono::round<Duration>(std::chrono::duration<double>(seconds));
}

SaveCredit::Share SaveCredit::take_to_fill(WorkerId worker, uint32_t size) {
  return take(to_fill_, raw(worker), size);
}

SaveCredit::Share SaveCredit::take_to_wait(uint32_t size) {
  return take(to_wait_, charge_for(size), size);
}

SaveCredit::Share SaveCredit::take_for_silent_targets(uint32_t size) {
  return take(stalled_, charge_for(size), size);
}

SaveCredit::Share SaveCredit::take_to_send(uint32_t size) {
  return take(to_send_, 0, size);
}

SaveCredit::Share SaveCredit::take(Account& account, uint64_t entry, uint32_t size) {
  account[entry] += charge_for(size);
  return {this, Release{charge_for(size), &account, entry}};
}

void SaveCredit::note_delivered(uint32_t size) {
  if (has_line()) {
    measure();
    delivered_ += static_cast<double>(charge_for(size));
  }
}

void SaveCredit::poll() {
  if (has_line() && is_shut()) {
    measured_at_ = context_.now;  // A failover says nothing of the rate.
    may_move_ = true;
  } else if (has_line()) {
    measure();
    for (auto next = returning_.begin(); next != returning_.end() && bytes_to_send() <= limit();) {
      if (const auto waiter = next++; admits_again(*waiter)) {
        bytes_in_line_ -= waiter->bytes;
        waiter->done(true);
        returning_.erase(waiter);
      }
    }
    auto waiter = std::exchange(may_move_, false) ? line_.begin() : line_.end();
    for (uint64_t taken = taken_from_all(); waiter != line_.end() && taken <= limit();) {
      if (admits(waiter->worker, waiter->largest, taken)) {
        waiter = leave(waiter, true);
        taken = taken_from_all();
      } else {
        ++waiter;
      }
    }
  }
}

SaveCredit::Line::iterator SaveCredit::leave(Line::iterator waiter, bool in_time) {
  const Done done = std::move(waiter->done);
  bytes_in_line_ -= waiter->bytes;
  const auto next = line_.erase(waiter);
  done(in_time);
  return next;
}

void SaveCredit::measure() {
  const double passed = in_seconds(context_.now - std::exchange(measured_at_, context_.now));
  const double fading = std::exp(-passed / in_seconds(kRateFades));
  delivered_ = std::max(delivered_ * fading, 1.0);
  seconds_ = seconds_ * fading + in_seconds(kRateFades) * (1 - fading);
}

uint64_t SaveCredit::limit() const {
  const auto soon = static_cast<uint64_t>(bytes_per_second() * in_seconds(kCreditLasts));
  return std::clamp(soon, most_ / kLeastOfMost, most_);
}

uint64_t SaveCredit::taken_from_all() const {
  uint64_t taken = bytes_to_send();
  const uint64_t half = limit() / 2;
  for (const auto& [worker, bytes] : to_fill_) {
    taken += std::min(bytes, half);
  }
  return taken;
}

bool SaveCredit::admits(WorkerId worker, uint64_t largest, uint64_t taken_from_all) const {
  uint64_t taken = taken_from_all;
  if (const auto own = to_fill_.find(raw(worker)); own != to_fill_.end()) {
    taken += own->second - std::min(own->second, limit() / 2);
  }
  return taken + bytes_up_to(largest, to_wait_) + bytes_up_to(largest, stalled_) <= limit();
}

bool SaveCredit::admits_again(const Waiter& waiter) const {
  return bytes_to_send() + bytes_up_to(waiter.largest, stalled_) <= limit();
}

uint64_t SaveCredit::bytes_up_to(uint64_t largest, const Account& by_charge) {
  uint64_t bytes = 0;
  for (auto each = by_charge.begin(); each != by_charge.end() && each->first <= largest; ++each) {
    bytes += each->second;
  }
  return bytes;
}

}  // namespace poolkv::owner
