#include "consensus/replica_set.h"

#include "base/format_mark.h"
#include "consensus/replica.h"

namespace poolkv::consensus {

ReplicaSet::ReplicaSet(Context& context, Disk& disk)
    : context_(context), disk_(disk), checkpoints_(context, disk, replicas_) {}

ReplicaSet::~ReplicaSet() = default;

RunRecord ReplicaSet::load(Application& application, Time now) {
  application_ = &application;
  for (const GroupId group : disk_.groups_with_snapshots()) {
    load_snapshot(group, now);
  }
  RunRecord table;
  context_.log.replay([&](Position position, LogItem& item) {
    if (auto* record = std::get_if<LogRecord>(&item); !record) {
      table = std::move(std::get<RunRecord>(item));
    } else if (Replica* replica = find(record->group)) {
      replica->state().replay(position, *record, now);
    }
  });
  for (const GroupId group : disk_.groups_with_snapshots()) {
    if (Replica* replica = find(group); replica && is_unfinished_reset(replica->state().last())) {
      close(group);
    }
  }
  for (const auto& [group, replica] : replicas_) {
    const ReplicaState& state = replica->state();
    context_.witnesses[group].remember(state.applied_membership_history(), state.applied().index);
  }
  context_.raise_format(context_.log.format());
  return table;
}

void ReplicaSet::load_snapshot(GroupId group, Time now) {
  std::optional<SnapshotHeader> farewell;
  std::optional<SnapshotIntake> intake;
  uint64_t bytes = 0;
  const bool is_whole = disk_.read_snapshot(group, [&](ByteSpan chunk) {
    bytes += chunk.size();
    if (!intake) {
      context_.raise_format(format_of(chunk));
      if (auto header = decode_marked<SnapshotHeader>(chunk); header && header->is_farewell) {
        farewell = std::move(header);
        return true;
      }
      intake.emplace(open(group, now).machine());
    }
    return intake->add(chunk);
  });
  if (farewell) {
    farewells_[group] = {.term = farewell->term,
                         .last = farewell->last,
                         .applied = farewell->last,
                         .voters = farewell->membership.voters,
                         .membership_history = farewell->membership_history};
    context_.witnesses[group].hear(farewell->membership_history, farewell->last.index);
  } else if (intake && is_whole && find(group)->state().load(*intake)) {
    checkpoints_.on_loaded(group, bytes);
  } else if (intake) {
    intake.reset();
    close(group);
  }
}

Replica* ReplicaSet::find(GroupId group) const {
  const auto found = replicas_.find(group);
  return found == replicas_.end() ? nullptr : found->second.get();
}

Replica& ReplicaSet::open(GroupId group, Time now) {
  StateMachine& machine = application_->open(group);
  auto& replica = replicas_[group];
  replica = std::make_unique<Replica>(context_, group, machine, farewell_of(group), now);
  return *replica;
}

void ReplicaSet::close(GroupId group) {
  if (replicas_.erase(group) > 0) {
    application_->close(group);
  }
}

void ReplicaSet::dismiss(GroupId group, const LogSummary& farewell) {
  const bool was_blank = find(group)->state().last() == EntryId{};
  close(group);
  // A retired learner is called for at every beat, and other saves would wait behind its farewells.
  if (was_blank && farewell.last == EntryId{}) {
    return;
  }
  farewells_[group] = farewell;
  checkpoints_.save_farewell(group, farewell);
}

LogSummary ReplicaSet::farewell_of(GroupId group) const {
  const auto found = farewells_.find(group);
  if (found == farewells_.end()) {
    return {};
  }
  LogSummary farewell = found->second;
  farewell.is_outdated = !context_.witnesses.at(group).accepts(farewell.membership_history);
  return farewell;
}

void ReplicaSet::run_stirred(Time now) {
  for (const GroupId group : std::exchange(stirred_, {})) {
    if (Replica* replica = find(group)) {
      replica->run(now);
      if (replica->awaits_disk()) {
        stirred_.insert(group);
      }
    }
  }
}

}  // namespace poolkv::consensus
