// A state machine that is only the list of what it applied, and the checks on all its replicas.
#pragma once

#include <map>
#include <string>

#include "consensus/snapshot/deferred_snapshot.h"

namespace poolkv::consensus {

struct Applied {
  LogIndex index{};
  uint64_t value = 0;

  friend bool operator==(const Applied&, const Applied&) = default;
};

// All that any replica has ever applied, and the first sign that they disagree.
struct History {
  void fail(std::string what) { violation = violation.empty() ? std::move(what) : violation; }

  std::map<GroupId, std::vector<Applied>> groups;
  std::string violation;
  bool has_outrun_placements = false;
};

class ListMachine final : public StateMachine {
 public:
  ListMachine(History& history, GroupId group) : history_(history), group_(group) {}

  bool leads() const { return leads_; }
  bool is_current() const { return list_.size() == history_.groups[group_].size(); }

  size_t size() const { return list_.size(); }
  const VoterView& voter_view() const { return voter_view_; }

  // From now on it says that it has yet to carry out what it is given, until `catch_up`.
  void fall_behind() { is_behind_ = true; }
  void catch_up();

  std::optional<LogIndex> first_unfinished() const override;
  void finish_applying() override;
  bool is_backed_up() const override { return unfinished_ >= kMostUnfinished; }
  void on_voter_view(const VoterView& voter_view) override { voter_view_ = voter_view; }
  void apply(LogIndex index, ByteSpan entry, Time now) override;
  void lead(Term term, Time now) override;
  void follow() override;
  bool has_outrun_placement() const override { return history_.has_outrun_placements; }
  std::unique_ptr<Snapshot> snapshot() override;
  std::unique_ptr<Restoration> restore() override;

 private:
  static constexpr size_t kMostUnfinished = 50;

  void check(size_t position);

  History& history_;
  GroupId group_;
  std::vector<Applied> list_;
  VoterView voter_view_;
  bool leads_ = false;
  bool is_behind_ = false;
  size_t unfinished_ = 0;
  std::vector<std::pair<DeferredSnapshot::Promise, std::unique_ptr<Snapshot>>> owed_;
};

class Lists final : public Application {
 public:
  explicit Lists(History& history) : history_(history) {}

  const ListMachine* find(GroupId group) const;
  ListMachine& at(GroupId group) { return machines_.at(group); }

  bool may_have(GroupId /*group*/) const override { return true; }
  bool can_apply(GroupId /*group*/, ByteSpan /*entry*/) const override { return true; }
  StateMachine& open(GroupId group) override;
  void on_note(MasterId /*from*/, ByteSpan /*note*/, Time /*now*/) override {}
  void close(GroupId group) override { machines_.erase(group); }

 private:
  History& history_;
  std::map<GroupId, ListMachine> machines_;
};

}  // namespace poolkv::consensus
