#pragma once

#include <deque>

#include "consensus/messages.h"
#include "consensus/snapshot/snapshot.h"
#include "consensus/storage/log.h"

namespace poolkv::consensus {

// All that one replica has on record: its state machine, the entries that it has yet to apply, and
// which part of the disk it would need to get them back.
class ReplicaState {
 public:
  // Says what a snapshot makes unnecessary, once it is on disk.
  struct Checkpoint {
    EntryId applied;
    Position needs_from = 0;
    Position written = 0;
  };

  ReplicaState(GroupId group, StateMachine& machine, Log& log);

  Term term() const { return term_; }
  EntryId applied() const { return applied_; }
  LogIndex finished() const;  // As much of that as the state machine has carried out.
  EntryId last() const { return unapplied_.empty() ? applied_ : unapplied_.back().id; }
  const Membership& membership() const { return membership_; }
  const MembershipHistory& applied_membership_history() const { return membership_history_; }
  MembershipHistory membership_history() const;  // Of the whole log.
  TermSpan newest_term_span() const { return commit_history_ahead().newest(); }  // The same.
  const CommitHistory& applied_commit_history() const { return commit_history_; }
  uint64_t unapplied_bytes() const { return unapplied_bytes_; }
  bool has(EntryId id) const;  // As its last applied entry, or a later one.
  bool has(TermSpan term_span) const;
  // Whether that state has every proposal and every change of members that this one has applied.
  bool is_continued_by(const SnapshotHeader& snapshot) const;
  bool began_with(const Past& past) const;
  bool is_changing_members() const;
  // Whether each change of members among these entries can be made where it would be in the log.
  // Entries that do not follow on from the log would be in none.
  bool can_change_members(EntryId before, std::span<const Entry> entries) const;
  // It has heard a term from after a reset, and its log is from before.
  bool predates_reset() const { return raw(term_) > raw(last().term) + kLeastResetLeap; }
  LogSummary summary(MasterId self) const;
  Past past() const { return {applied_, commit_history_.newest(), branch_}; }
  Descent descent(MasterId to, const Witness& witness) const;
  // A reset has given up all that came before it.
  bool is_refuted_by(const Descent& descent) const {
    return descent.refutes && descent.refuted_branch == branch_ &&
           applied_.index >= descent.membership_history.horizon;
  }
  RaftStart raft_start(MasterId self) const;

  void replay(Position position, LogRecord& record, Time now);
  // These write to the log what is new.
  void raise_term(Term term);
  void record(Term term_before_entries, std::vector<Entry> entries, LogIndex committed);
  void record_commits();
  // Returns the size of the entry.
  size_t apply_next(Time now);
  // Everything that this replica has written lies before here.
  Position written() const { return written_; }

  std::unique_ptr<Snapshot> snapshot();
  // Takes the snapshot's place in the log, and drops every entry.
  [[nodiscard]] bool install(SnapshotIntake& intake);
  [[nodiscard]] bool load(SnapshotIntake& intake);  // The same, from its own disk.
  // Writes the unapplied entries again, so that a group with no quorum does not pin the log.
  Checkpoint checkpoint();
  void on_saved(const Checkpoint& checkpoint);
  std::optional<Position> needs_from() const { return needs_from_; }

 private:
  CommitHistory commit_history_ahead()
      const;  // From the newest applied term span to the end of the log.
  Membership membership_at(LogIndex index) const;
  EntryId id_at(LogIndex index) const;
  void append(Term term_before_entries, std::vector<Entry>& entries);
  void truncate_from(LogIndex index);
  void write(const LogItem& item);
  void note_write(Position start, Position end);

  GroupId group_;
  StateMachine& machine_;
  Log& log_;
  Term term_{};
  EntryId applied_;
  Membership membership_;
  MembershipHistory membership_history_;
  std::vector<ChangeId> unapplied_change_ids_;
  CommitHistory commit_history_;
  uint64_t branch_ = 0;
  std::deque<Entry> unapplied_;
  uint64_t unapplied_bytes_ = 0;
  LogIndex recorded_commit_{};  // A restart would apply at least this much.
  Position written_ = 0;
  std::optional<Position> needs_from_;
};

}  // namespace poolkv::consensus
