#include "consensus/replica_state.h"

#include "base/check.h"
#include "base/codec.h"
#include "base/sabotage.h"
#include "consensus/membership/possible_members.h"

namespace poolkv::consensus {

ReplicaState::ReplicaState(GroupId group, StateMachine& machine, Log& log)
    : group_(group), machine_(machine), log_(log) {}

LogIndex ReplicaState::finished() const {
  const std::optional<LogIndex> first = machine_.first_unfinished();
  return first ? LogIndex{raw(*first) - 1} : applied_.index;
}

bool ReplicaState::is_changing_members() const {
  return !unapplied_change_ids_.empty();
}

MembershipHistory ReplicaState::membership_history() const {
  MembershipHistory membership_history = membership_history_;
  membership_history.change_ids.insert(membership_history.change_ids.end(),
                                       unapplied_change_ids_.begin(), unapplied_change_ids_.end());
  return membership_history;
}

// Raft keeps an entry whose id it has, whatever the new one holds.
bool ReplicaState::can_change_members(EntryId before, std::span<const Entry> entries) const {
  if (!has(before)) {
    return true;
  }
  for (; !entries.empty() && has(entries.front().id); entries = entries.subspan(1)) {
    before = entries.front().id;
  }
  Membership members = membership_at(before.index);
  for (const Entry& entry : entries) {
    if (entry.changes_members) {
      const MemberChange change = *decode<MemberChange>(entry.data);
      if (!can_be_changed(members, change)) {
        return false;
      }
      members.apply(change);
    }
  }
  return true;
}

Membership ReplicaState::membership_at(LogIndex index) const {
  Membership members = membership_;
  for (const Entry& entry : unapplied_) {
    if (entry.changes_members && entry.id.index <= index) {
      members.apply(*decode<MemberChange>(entry.data));
    }
  }
  return members;
}

LogSummary ReplicaState::summary(MasterId self) const {
  return {.term = term_,
          .last = last(),
          .applied = applied_,
          .voters = membership_.voters,
          .next_voters = membership_at(last().index).voters,
          .can_campaign = contains(membership_.voters, self),
          .is_intact = applied_ != EntryId{} && !predates_reset(),
          .membership_history = membership_history(),
          .term_span = newest_term_span()};
}

Descent ReplicaState::descent(MasterId to, const Witness& witness) const {
  Descent descent{.term = term_, .membership_history = membership_history(), .past = past()};
  const std::optional<Past> theirs = witness.past_of(to);
  if (theirs && !began_with(*theirs) && enforced(Safeguard::kRefuteFalsePast)) {
    descent.refutes = true;
    descent.refuted_branch = theirs->branch;
  }
  return descent;
}

RaftStart ReplicaState::raft_start(MasterId self) const {
  return {self,
          term_,
          applied_,
          membership_.voters,
          membership_.learners,
          {unapplied_.begin(), unapplied_.end()}};
}

void ReplicaState::replay(Position position, LogRecord& record, Time now) {
  note_write(position, position + 1);
  term_ = std::max(term_, record.term);
  if (record.branch != branch_) {
    return;
  }
  append(record.term_before_entries, record.entries);
  if (has(record.committed)) {
    while (applied_ != record.committed) {
      apply_next(now);
    }
    recorded_commit_ = applied_.index;
  }
}

void ReplicaState::raise_term(Term term) {
  if (term > term_) {
    term_ = term;
    write(LogRecord{.group = group_, .term = term_, .committed = applied_, .branch = branch_});
  }
}

// What is committed goes into the same record, since raft relies on a replica that holds one change
// of members knowing that the one before is committed.
void ReplicaState::record(Term term_before_entries, std::vector<Entry> entries,
                          LogIndex committed) {
  if (entries.empty()) {
    return;
  }
  const uint64_t first = raw(entries.front().id.index);
  const EntryId committed_id =
      raw(committed) >= first ? entries[raw(committed) - first].id : id_at(committed);
  LogItem item =
      LogRecord{group_, term_, committed_id, term_before_entries, std::move(entries), branch_};
  write(item);
  append(term_before_entries, std::get<LogRecord>(item).entries);
  recorded_commit_ = committed;
}

// An idle group has no later entry to say that its last proposal is committed. After a restart that
// would pass for one that never was, and a leader among backups would overwrite it.
void ReplicaState::record_commits() {
  if (const TermSpan term_span = commit_history_.newest(); term_span.last > recorded_commit_) {
    write(LogRecord{.group = group_,
                    .term = term_,
                    .committed = {term_span.term, term_span.last},
                    .branch = branch_});
    recorded_commit_ = term_span.last;
  }
}

size_t ReplicaState::apply_next(Time now) {
  POOLKV_CHECK(!unapplied_.empty());
  const Entry entry = std::move(unapplied_.front());
  unapplied_.pop_front();
  unapplied_bytes_ -= entry.data.size();
  applied_ = entry.id;
  if (entry.changes_members) {
    membership_.apply(*decode<MemberChange>(entry.data));
    membership_history_.change_ids.push_back(unapplied_change_ids_.front());
    unapplied_change_ids_.erase(unapplied_change_ids_.begin());
  } else if (!entry.data.empty()) {
    commit_history_.add(entry.id.term, entry.id.index, entry.data);
    machine_.apply(entry.id.index, entry.data, now);
  }
  return entry.data.size();
}

std::unique_ptr<Snapshot> ReplicaState::snapshot() {
  return with_header({.term = term_,
                      .last = applied_,
                      .membership = membership_,
                      .membership_history = membership_history_,
                      .branch = branch_,
                      .commit_history = commit_history_},
                     log_.format(), applied_ == kFoundation ? nullptr : machine_.snapshot());
}

bool ReplicaState::install(SnapshotIntake& intake) {
  const ChangeId newest = intake.header()->membership_history.newest();
  const uint64_t branch =
      membership_history().has(newest) ? branch_ : raw(newest.index) ^ newest.random;
  if (!load(intake)) {
    return false;
  }
  branch_ = branch;
  return true;
}

bool ReplicaState::load(SnapshotIntake& intake) {
  if (!intake.finish()) {
    return false;
  }
  truncate_from(LogIndex{});
  term_ = std::max(term_, intake.header()->term);
  applied_ = intake.header()->last;
  recorded_commit_ = applied_.index;
  membership_ = intake.header()->membership;
  membership_history_ = intake.header()->membership_history;
  branch_ = intake.header()->branch;
  commit_history_ = intake.header()->commit_history;
  return true;
}

ReplicaState::Checkpoint ReplicaState::checkpoint() {
  const Position start = log_.end();
  if (!unapplied_.empty()) {
    write(LogRecord{
        group_, term_, applied_, applied_.term, {unapplied_.begin(), unapplied_.end()}, branch_});
  }
  return {.applied = applied_, .needs_from = start, .written = written_};
}

void ReplicaState::on_saved(const Checkpoint& checkpoint) {
  needs_from_.reset();
  if (written_ > checkpoint.needs_from) {
    needs_from_ = checkpoint.needs_from;
  }
}

bool ReplicaState::has(EntryId id) const {
  return id.index >= applied_.index && id.index <= last().index && id_at(id.index) == id;
}

bool ReplicaState::has(TermSpan term_span) const {
  if (term_span.last <= applied_.index) {
    return term_span.last < membership_history_.horizon || commit_history_.has(term_span);
  }
  return term_span.last <= last().index && commit_history_ahead().has(term_span);
}

bool ReplicaState::is_continued_by(const SnapshotHeader& snapshot) const {
  return applied_.index < snapshot.membership_history.horizon ||
         (snapshot.commit_history.has(commit_history_.newest()) &&
          snapshot.membership_history.has(membership_history_.newest()));
}

bool ReplicaState::began_with(const Past& past) const {
  const auto [term, index] = past.applied;
  if (index == applied_.index && term != applied_.term) {
    return false;  // Term spans say nothing of empty entries, and an idle group sends no other.
  }
  if (index <= applied_.index) {
    return commit_history_.began_with(past.term_span, term, index);
  }
  return has(past.applied) && commit_history_ahead().began_with(past.term_span, term, index);
}

CommitHistory ReplicaState::commit_history_ahead() const {
  CommitHistory ahead{{commit_history_.newest()}};
  for (const Entry& entry : unapplied_) {
    if (!entry.changes_members && !entry.data.empty()) {
      ahead.add(entry.id.term, entry.id.index, entry.data);
    }
  }
  return ahead;
}

EntryId ReplicaState::id_at(LogIndex index) const {
  return index == applied_.index ? applied_
                                 : unapplied_.at(raw(index) - raw(applied_.index) - 1).id;
}

// On replay the entries may be older than the snapshot, or follow on from some that were lost.
void ReplicaState::append(Term term_before_entries, std::vector<Entry>& entries) {
  if (entries.empty()) {
    return;
  }
  truncate_from(entries.front().id.index);
  EntryId previous{term_before_entries, LogIndex{raw(entries.front().id.index) - 1}};
  for (Entry& entry : entries) {
    if (std::exchange(previous, entry.id) == last()) {
      if (entry.changes_members) {
        unapplied_change_ids_.push_back(
            {entry.id.index, decode<MemberChange>(entry.data)->change_id});
      } else if (!entry.data.empty()) {
        machine_.appended(entry.id.index, entry.data);
      }
      unapplied_bytes_ += entry.data.size();
      unapplied_.push_back(std::move(entry));
    }
  }
}

void ReplicaState::truncate_from(LogIndex index) {
  if (!unapplied_.empty() && unapplied_.back().id.index >= index) {
    machine_.truncated(index);
  }
  while (!unapplied_.empty() && unapplied_.back().id.index >= index) {
    unapplied_bytes_ -= unapplied_.back().data.size();
    unapplied_.pop_back();
  }
  std::erase_if(unapplied_change_ids_,
                [&](ChangeId change_id) { return change_id.index >= index; });
}

void ReplicaState::write(const LogItem& item) {
  const Position start = log_.end();
  log_.write(item);
  note_write(start, log_.end());
}

void ReplicaState::note_write(Position start, Position end) {
  written_ = end;
  // Without a snapshot to follow on from, nothing in the log would be read back.
  if (!needs_from_ && applied_ != EntryId{}) {
    needs_from_ = start;
  }
}

}  // namespace poolkv::consensus
