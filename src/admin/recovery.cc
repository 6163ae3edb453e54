#include "admin/recovery.h"

#include "consensus/recovery/census.h"

namespace poolkv::admin {
namespace {

using protocol::MasterInfo;
using protocol::MasterStatus;
using protocol::ReplicaStatus;

const MasterStatus& newest(const std::vector<MasterStatus>& answers) {
  return *std::ranges::max_element(answers, {}, &MasterStatus::version);
}

const ReplicaStatus* replica_in(const MasterStatus& answer, GroupId group) {
  const auto found = std::ranges::find(answer.groups, group, &ReplicaStatus::group);
  return found != answer.groups.end() ? &*found : nullptr;
}

bool has_leader(const std::vector<MasterStatus>& answers, GroupId group) {
  return std::ranges::any_of(answers, [&](const MasterStatus& answer) {
    const ReplicaStatus* replica = replica_in(answer, group);
    return replica != nullptr && replica->has_leader;
  });
}

consensus::Logs logs_of(const std::vector<MasterStatus>& answers, GroupId group) {
  consensus::Logs logs;
  for (const MasterStatus& answer : answers) {
    consensus::LogSummary& log = logs[answer.id];
    if (const ReplicaStatus* replica = replica_in(answer, group)) {
      log = {.last = {replica->last.term, replica->last.index},
             .applied = {replica->applied.term, replica->applied.index},
             .voters = replica->voters,
             .next_voters = replica->next_voters,
             .is_intact = replica->is_intact,
             .is_outdated = replica->is_outdated,
             .is_behind = replica->is_behind};
    }
  }
  return logs;
}

// The tool cannot ask a former host, so it leaves the verdict to the masters that can.
bool is_heard_by_masters(const std::vector<MasterStatus>& answers, MasterId disk) {
  const auto hears_it = [&](const auto& any) { return consensus::contains(*any.linked, disk); };
  const auto finds_loss = [](const auto& any) { return *any.has_lost_groups; };
  return std::ranges::any_of(answers, hears_it) && std::ranges::none_of(answers, finds_loss);
}

// The masters' own rule, applied from outside, since a master with no replica says nothing.
bool is_lost(const std::vector<MasterStatus>& answers, GroupId group) {
  // A name that is no master's counts too: a replica that was down may not know of its removal.
  const std::vector<MasterInfo>& masters = newest(answers).masters;
  const consensus::Logs logs = logs_of(answers, group);
  const auto is_gone = [&](MasterId disk) {
    return (logs.contains(disk) || !is_heard_by_masters(answers, disk)) &&
           std::ranges::none_of(masters, [&](const MasterInfo& master) {
             return have_same_name(master.id, disk) && answer_of(answers, master) == nullptr;
           });
  };
  const consensus::Census census = take_census(logs, is_gone);
  return census.voters.empty() ? std::ranges::all_of(masters, is_gone, &MasterInfo::id)
                               : census.is_lost;
}

// A disk that is no recorded master's may be that of a removed one, or of one that was added later.
void note_silent(const std::vector<MasterStatus>& answers, MasterId disk, Diagnosis& diagnosis) {
  const std::vector<MasterInfo>& masters = newest(answers).masters;
  const auto master = std::ranges::find_if(
      masters, [&](const MasterInfo& info) { return have_same_name(info.id, disk); });
  if (master == masters.end()) {
    diagnosis.unheard.insert(label_of(disk));
  } else if (answer_of(answers, *master) == nullptr) {
    diagnosis.unheard.insert(master->name);
  }
}

// The owners have the values, and so are still there whenever there is something to lose.
std::set<std::string> strangers_in(const Survey& survey) {
  const MasterStatus& known = newest(survey.answers);
  const auto version_of = [](const MasterStatus& answer) { return answer.hearsay.version; };
  const protocol::Hearsay& hearsay =
      std::ranges::max_element(survey.answers, {}, version_of)->hearsay;
  std::set<std::string> strangers = survey.strangers;
  for (const MasterInfo& master : hearsay.masters) {
    const auto is_it = [&](const MasterStatus& answer) {
      return answer.id == master.id || (answer.name == master.name && !answer.groups.empty() &&
                                        master.id == vacant_id(master.name));
    };
    if (hearsay.version > known.version && std::ranges::none_of(survey.answers, is_it) &&
        std::ranges::count(known.masters, master.id, &MasterInfo::id) == 0) {
      strangers.insert(master.name);
    }
  }
  return strangers;
}

bool has_doubted_group(const std::vector<MasterStatus>& answers) {
  std::set<GroupId> doubted;
  std::set<GroupId> trusted;
  for (const MasterStatus& answer : answers) {
    for (const protocol::ReplicaStatus& replica : answer.groups) {
      if (replica.is_intact && std::ranges::count(replica.voters, answer.id) > 0) {
        (replica.is_outdated || replica.is_behind ? doubted : trusted).insert(replica.group);
      }
    }
  }
  return !std::ranges::includes(trusted, doubted);
}

}  // namespace

Diagnosis diagnose(const Survey& survey) {
  const std::vector<MasterStatus>& answers = survey.answers;
  Diagnosis diagnosis{.has_doubted_group = has_doubted_group(answers)};
  for (size_t number = 0; number < newest(answers).shard_map.size(); ++number) {
    const auto group = static_cast<GroupId>(number);
    if (has_leader(answers, group)) {
      continue;
    }
    diagnosis.stopped.push_back(group);
    if (is_lost(answers, group)) {
      diagnosis.lost.push_back(group);
    }
    const auto never = [](MasterId) { return false; };
    for (const MasterId voter : take_census(logs_of(answers, group), never).awaited) {
      note_silent(answers, voter, diagnosis);
    }
  }
  if (diagnosis.stopped.empty()) {
    return diagnosis;
  }
  for (const MasterInfo& master : newest(answers).masters) {
    note_silent(answers, master.id, diagnosis);
  }
  diagnosis.unheard.merge(strangers_in(survey));
  return diagnosis;
}

std::vector<RollCall> roll_calls(const Survey& survey) {
  if (diagnose(survey).stopped.empty()) {
    return {};  // A master that has just started waits for one only until it hears the leaders.
  }
  const bool may_advise = strangers_in(survey).empty();
  std::vector<RollCall> calls;
  for (const MasterStatus& answer : survey.answers) {
    if (answer.roll_call->awaited != protocol::Awaited{}) {
      calls.emplace_back(*answer.roll_call).can_be_excused &= may_advise;
    }
  }
  std::ranges::sort(calls, {}, &RollCall::master);
  return calls;
}

Fork find_fork(const std::vector<MasterStatus>& answers) {
  Fork sides;
  for (const MasterStatus& answer : answers) {
    for (const std::string& rival : *answer.rivals) {
      const size_t own = sides[1].contains(answer.name) || sides[0].contains(rival) ? 1 : 0;
      sides[own].insert(answer.name);
      sides[1 - own].insert(rival);
    }
  }
  std::ranges::sort(sides);
  return sides;
}

}  // namespace poolkv::admin
