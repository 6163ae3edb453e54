#include "master/core/shard_leader/crc_migration.h"

#include <ranges>

namespace poolkv::master {
namespace {

// The lap goes on while fewer polls are open. Every shard has one, and all may ask the same disk.
constexpr size_t kPollsOfALap = 16;
constexpr size_t kMostPolls = 4096;
constexpr size_t kPagesSearchedInAStep = 64;
constexpr Duration kLongestPoll = 30s;
constexpr Duration kRestBetweenCrcQuestions = 1s;

}  // namespace

bool CrcMigration::is_active() const {
  return state_.lacking_second_crc() > 0 && proposals_.format() >= CompleteChecksum::kSince;
}

void CrcMigration::hurry(const Digest& key, Time now) {
  if (const std::optional record = is_active() ? state_.records().find(key) : std::nullopt) {
    open(*record, now);
  }
}

void CrcMigration::on_answer(Incarnation holder, const protocol::SecondCrc& answer, Time now) {
  if (const auto found = polls_.find(answer.key);
      found != polls_.end() && found->second.value == answer.value) {
    found->second.answers.emplace(holder, answer.ieee);
    advance(answer.key, found->second, now);
  }
}

void CrcMigration::step(Time now) {
  for (auto next = polls_.begin(); next != polls_.end();) {
    next = advance(next->first, next->second, now) ? std::next(next) : polls_.erase(next);
  }
  const RecordTable& records = state_.records();
  const size_t pages = is_active() ? std::min(kPagesSearchedInAStep, records.page_count()) : 0;
  for (size_t searched = 0; searched < pages && polls_.size() < kPollsOfALap; ++searched) {
    page_ = (page_ + 1) % records.page_count();
    for (const protocol::Record& record : records.page(page_)) {
      open(record, now);
    }
  }
}

void CrcMigration::open(const protocol::Record& record, Time now) {
  const auto can_do_without_waiting = [&](Incarnation holder) {
    return leases_.is_open(holder) || state_.roster().is_gone(holder);
  };
  if (record.value.lacks_second_crc() && polls_.size() < kMostPolls &&
      std::ranges::all_of(protocol::named(record.holders), can_do_without_waiting)) {
    const Poll fresh{.value = record.value.id, .ends = now + kLongestPoll};
    advance(record.value.key, polls_.try_emplace(record.value.key, fresh).first->second, now);
  }
}

bool CrcMigration::advance(const Digest& key, Poll& poll, Time now) {
  const std::optional record = state_.records().find(key);
  if (!record || record->value.id != poll.value || !record->value.lacks_second_crc() ||
      state_.roster().is_lost(record->holders) || now >= poll.ends) {
    return false;
  }
  const bool asks = now >= poll.next_questions;
  poll.next_questions = asks ? now + kRestBetweenCrcQuestions : poll.next_questions;
  bool has_heard_all = true;
  for (const Incarnation holder : protocol::named(record->holders)) {
    if (!state_.roster().is_gone(holder) && !poll.answers.contains(holder)) {
      has_heard_all = false;
      if (asks) {
        leases_.send_soon(holder, protocol::AskSecondCrc{key, poll.value});
      }
    }
  }
  if (has_heard_all && !std::exchange(poll.is_proposed, true)) {
    const uint32_t first = poll.answers.begin()->second;
    const bool is_disputed = std::ranges::any_of(poll.answers | std::views::values,
                                                 [&](uint32_t other) { return other != first; });
    proposals_.add(CompleteChecksum{key, poll.value, first,
                                    is_disputed && enforced(Safeguard::kCompareOldCopies)});
  }
  return true;
}

}  // namespace poolkv::master
