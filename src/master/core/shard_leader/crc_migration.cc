#include "master/core/shard_leader/crc_migration.h"

#include <ranges>

namespace poolkv::master {
namespace {

// The lap goes on while fewer polls are open. Every shard has one, and all may ask the same disk.
constexpr size_t kPollsOfALap = 16;
constexpr size_t kMostPolls = 4096;
constexpr size_t kPagesSearchedInAStep = 64;
constexpr Duration kLongestPoll = 30s;  // Then it makes way for others, until the next lap.
constexpr Duration kRestBetweenCrcQuestions = 1s;
constexpr Duration kTimeToReadOldCopy = 3s;
constexpr size_t kMostRememberedSizes = 4096;

// Of any bytes that end in their own CRC32C.
constexpr uint32_t kCrcOfCheckedRecord = 0x48674bc7;

Checksum of_checked_records(uint32_t count, uint32_t record_bytes) {
  if (count == 0) {
    return {};
  }
  const Checksum half = of_checked_records(count / 2, record_bytes);
  const Checksum even = half.share(uint64_t{count / 2} * record_bytes) ^ half;
  return count % 2 == 0 ? even : even.share(record_bytes) ^ Checksum { kCrcOfCheckedRecord };
}

// Of each way to cut so many bytes into equal records that end in their own CRC32C.
std::vector<uint32_t> shared_crcs_of(uint32_t size) {
  std::vector<uint32_t> crcs;
  for (uint32_t factor = 1; factor <= size / factor; ++factor) {
    for (const uint32_t count : {factor, size / factor}) {
      if (size % factor == 0 && size / count > sizeof(uint32_t)) {
        crcs.push_back(of_checked_records(count, size / count).castagnoli);
      }
    }
  }
  return crcs;
}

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

// Whether any other value of its size and layout has the same first CRC, whatever its contents. A
// stray write of one over a copy then shows only by comparison.
bool CrcMigration::has_shared_crc(const protocol::Value& value) {
  if (shared_crcs_.size() == kMostRememberedSizes) {
    shared_crcs_.clear();
  }
  const auto [known, is_new] = shared_crcs_.try_emplace(value.size);
  if (is_new) {
    known->second = shared_crcs_of(value.size);
  }
  return std::ranges::count(known->second, value.checksum.castagnoli) > 0;
}

void CrcMigration::open(const protocol::Record& record, Time now) {
  if (!record.value.lacks_second_crc() || polls_.size() >= kMostPolls) {
    return;
  }
  const auto holders = protocol::named(record.holders);
  const auto can_be_asked = [&](Incarnation holder) { return leases_.is_open(holder); };
  const auto is_missed = [&](Incarnation holder) {
    return !can_be_asked(holder) && !state_.roster().is_gone(holder);
  };
  if (std::ranges::any_of(holders, can_be_asked) &&
      (std::ranges::none_of(holders, is_missed) || !has_shared_crc(record.value))) {
    const Poll fresh{.value = record.value.id, .began = now};
    advance(record.value.key, polls_.try_emplace(record.value.key, fresh).first->second, now);
  }
}

bool CrcMigration::advance(const Digest& key, Poll& poll, Time now) {
  const std::optional record = state_.records().find(key);
  const Roster& roster = state_.roster();
  if (!record || record->value.id != poll.value || !record->value.lacks_second_crc() ||
      roster.is_lost(record->holders) || now >= poll.began + kLongestPoll) {
    return false;
  }
  const bool asks = now >= poll.next_questions;
  poll.next_questions = asks ? now + kRestBetweenCrcQuestions : poll.next_questions;
  bool has_heard_all = true;
  bool expects_answer = false;
  for (const Incarnation holder : protocol::named(record->holders)) {
    if (!roster.is_gone(holder) && !poll.answers.contains(holder)) {
      has_heard_all = false;
      expects_answer |= poll.outvoted.contains(holder) ||
                        (!roster.is_away(holder) && now < poll.began + kTimeToReadOldCopy);
      if (asks) {
        leases_.send_soon(holder, protocol::AskSecondCrc{key, poll.value});
      }
    }
  }
  if (!poll.is_proposed && !poll.answers.empty() &&
      (has_heard_all || (!expects_answer && !has_shared_crc(record->value)))) {
    conclude(key, poll, has_heard_all);
  }
  return true;
}

void CrcMigration::conclude(const Digest& key, Poll& poll, bool has_heard_all) {
  const auto crcs = poll.answers | std::views::values;
  const auto votes_for = [&](uint32_t crc) -> size_t { return std::ranges::count(crcs, crc); };
  const uint32_t likeliest = std::ranges::max(crcs, {}, votes_for);
  const bool is_agreed =
      votes_for(likeliest) == poll.answers.size() || !enforced(Safeguard::kCompareOldCopies);
  const bool has_majority = 2 * votes_for(likeliest) > poll.answers.size();
  if (is_agreed || (has_heard_all && !has_majority)) {
    poll.is_proposed = true;
    proposals_.add(CompleteChecksum{key, poll.value, likeliest, !is_agreed});
  } else if (has_heard_all) {
    // A row on a disk is checked only against its own hash, so the CRC alone would not end it. The
    // holder drops its copies now, and disowns the value at the next question.
    std::erase_if(poll.answers, [&](const auto& answer) {
      if (answer.second != likeliest) {
        poll.outvoted.insert(answer.first);
        leases_.revoke(answer.first, protocol::Revoke{poll.value}, std::nullopt, Urgency::kSoon);
      }
      return answer.second != likeliest;
    });
  }
}

}  // namespace poolkv::master
