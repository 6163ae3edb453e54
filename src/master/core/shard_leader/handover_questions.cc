#include "master/core/shard_leader/handover_questions.h"

#include "base/sabotage.h"
#include "master/core/shard_leader/last_copy_count.h"

namespace poolkv::master {

using protocol::DiskHealth;

namespace {

// With ten steps a second and the usual 48 shards, this keeps up with 120,000 moves a second.
constexpr size_t kMostHandoversPerStep = 256;
// Long enough for the answers to commit, so that few are given twice.
constexpr Duration kRestBetweenQuestions = 150ms;
// A former holder is told once, and answers then. It seldom loses its row later.
constexpr uint64_t kLapsPerReminder = 16;

}  // namespace

// What is known of the old holder's disk may lag. Beside a new holder with a sound disk, a needless
// former holder costs only a moment.
bool HandoverQuestions::keeps_former(const protocol::Adopt& adopt) const {
  const Roster& roster = state_.roster();
  const Roster::Entry* keeper = roster.keeper_of(adopt.replaces);
  if (keeper == nullptr || *roster.format < protocol::Retained::kSince ||
      !enforced(Safeguard::kRetainFormers)) {
    return false;
  }
  return fleet_.has_used_disk(keeper->incarnation) ||
         *leases_.fill_of(keeper->incarnation).disk != DiskHealth::kNone ||
         (!leases_.has_epoch(keeper->incarnation) &&
          *leases_.fill_of(adopt.id.writer).disk == DiskHealth::kSound);
}

bool HandoverQuestions::is_news(const protocol::RowReport& report) const {
  const Handover* handover = state_.handovers().find(report.key);
  const std::optional record = state_.records().find(report.key);
  return handover != nullptr && record && handover->is_news(*record, report);
}

void HandoverQuestions::dismiss(Incarnation owner, const Digest& key, WriteId value) {
  const std::optional record = state_.records().find(key);
  if (!record || record->value.id != value || !state_.handovers().is_former(key, owner)) {
    leases_.send(owner, protocol::Released{key, value});
  } else {
    leases_.send(owner, protocol::Retained{key, value});
  }
}

void HandoverQuestions::step(Time now) {
  const auto& all = state_.handovers().all();
  if ((all.empty() && dispensable_.empty()) || now < rests_until_) {
    return;
  }
  auto next = all.lower_bound(next_);
  for (size_t left = kMostHandoversPerStep; left > 0 && next != all.end(); --left, ++next) {
    // A cleared value has no record, and its handover ends when it is swept.
    if (const std::optional record = state_.records().find(next->first)) {
      ask(*record, next->second);
      count_dispensable(*record, next->second);
    }
  }
  next_ = next != all.end() ? next->first : Digest{};
  if (next == all.end()) {
    ++laps_;
    dispensable_ = std::exchange(dispensable_in_lap_, {});
    rests_until_ = now + kRestBetweenQuestions;
  }
}

// A pin may wait for good, for a holder without a disk. That one's answer would change nothing.
bool HandoverQuestions::waits_in_vain(const protocol::Record& record, Incarnation holder) const {
  return record.pinned && *leases_.fill_of(holder).disk == DiskHealth::kNone &&
         enforced(Safeguard::kRetainForPins);
}

void HandoverQuestions::count_dispensable(const protocol::Record& record,
                                          const Handover& handover) {
  const auto may_yet_sync = [&](Incarnation holder) {
    return handover.waits_for(record, holder) &&
           !(leases_.has_epoch(holder) && waits_in_vain(record, holder));
  };
  if (std::ranges::any_of(protocol::named(record.holders), may_yet_sync)) {
    return;
  }
  for (const Incarnation former : handover.formers) {
    if (!has_last_copy(state_.roster().heir_of(former).value_or(former), record, state_, leases_)) {
      ++dispensable_in_lap_[former];
    }
  }
}

void HandoverQuestions::ask(const protocol::Record& record, const Handover& handover) {
  const protocol::Value& value = record.value;
  for (const Incarnation holder : protocol::named(record.holders)) {
    if (handover.waits_for(record, holder) && !waits_in_vain(record, holder)) {
      leases_.send_soon(holder, protocol::AskSynced{value.key, value.id});
    }
  }
  if (laps_ % kLapsPerReminder == kLapsPerReminder - 1) {
    for (const Incarnation former : handover.formers) {
      dismiss(former, value.key, value.id);
    }
  }
}

}  // namespace poolkv::master
