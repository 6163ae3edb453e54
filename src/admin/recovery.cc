#include "admin/recovery.h"

#include <fmt/format.h>

#include <ranges>

#include "admin/witnesses.h"
#include "base/sabotage.h"
#include "consensus/recovery/census.h"
#include "master/core/membership/attendance.h"

namespace poolkv::admin {
namespace {

using consensus::has_name_of;
using protocol::MasterInfo;
using protocol::MasterStatus;
using protocol::ReplicaStatus;

constexpr Duration kRepeatInterval = 250ms;
// Owners reach a master that has just started, and miss one that has just stopped, well within
// this.
constexpr Duration kPatienceWithOwners = 10s;
// A leader that has lost its followers steps down well within this.
constexpr Duration kPatienceWithLeaders = 6s;

// A lost root may have numbered more owners than its surviving replicas know of.
constexpr uint32_t kIncarnationsSkipped = 65'536;

Error refused(std::string why) {
  return {ErrorCode::kRefused, std::move(why)};
}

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

// The masters' own rule, applied from outside, since a master with no replica says nothing.
bool is_lost(const std::vector<MasterStatus>& answers, const std::vector<MasterId>& gone,
             GroupId group) {
  // A name that is no master's counts too: a replica that was down may not know of its removal.
  const std::vector<MasterInfo>& masters = newest(answers).masters;
  const auto is_gone = [&](MasterId disk) {
    return std::ranges::none_of(masters, [&](const MasterInfo& master) {
      return have_same_name(master.id, disk) && !has_name_of(gone, disk) &&
             answer_of(answers, master) == nullptr;
    });
  };
  const consensus::Census census = take_census(logs_of(answers, group), is_gone);
  return census.voters.empty() ? std::ranges::all_of(masters, is_gone, &MasterInfo::id)
                               : census.is_lost;
}

// For a moment after most of its disks are lost, a group's survivors still name a leader.
bool has_doomed_leader(const std::vector<MasterStatus>& answers,
                       const std::vector<std::string>& without) {
  std::vector<MasterId> gone;
  std::ranges::transform(without, std::back_inserter(gone), id_called);
  for (size_t number = 0; number < newest(answers).shard_map.size(); ++number) {
    const auto group = static_cast<GroupId>(number);
    if (has_leader(answers, group) && is_lost(answers, gone, group)) {
      return true;
    }
  }
  return false;
}

// A disk that is no recorded master's may be that of a removed one, or of one that was added later.
void note_silent(const std::vector<MasterStatus>& answers, MasterId disk, Diagnosis& diagnosis) {
  const std::vector<MasterInfo>& masters = newest(answers).masters;
  const auto master = std::ranges::find_if(
      masters, [&](const MasterInfo& info) { return have_same_name(info.id, disk); });
  if (master == masters.end()) {
    diagnosis.unheard.insert(label_of(disk));
  } else {
    (answer_of(answers, *master) ? diagnosis.displaced : diagnosis.unheard).insert(master->name);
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

std::set<std::string> owners_awaited_by(const MasterStatus& answer) {
  std::set<std::string_view> checked_in(answer.witnesses.owners.begin(),
                                        answer.witnesses.owners.end());
  for (const protocol::StrayOwner& stray : answer.strays) {
    if (stray.is_foreign) {
      checked_in.erase(stray.name);
    }
  }
  consensus::RollCall call;
  call.take(master::attendance_of(
      answer.owners | std::views::transform(&protocol::OwnerStatus::member), checked_in));
  return {call.awaited_owners().begin(), call.awaited_owners().end()};
}

Error refused_for_want_of(const std::set<std::string>& names) {
  return refused(fmt::format(
      "{0} does not answer with its own disk, and may have what the others lack, even if they know "
      "nothing of it; bring it back, or only if it is gone for good add --without {0}",
      fmt::join(names, ",")));
}

std::vector<protocol::SeenMaster> as_seen(const std::vector<MasterStatus>& answers) {
  std::vector<protocol::SeenMaster> seen;
  seen.reserve(answers.size());
  for (const MasterStatus& answer : answers) {
    seen.push_back({answer.id, answer.known_runs, answer.groups});
  }
  return seen;
}

// Another disk of that name may answer, and the newest root may have forgotten the name. Each
// master's advice goes by its own logs and its own list.
bool has_silent_disk(const std::vector<MasterStatus>& answers, MasterId name) {
  const auto is_it = [&](MasterId disk) {
    return have_same_name(disk, name) && std::ranges::count(answers, disk, &MasterStatus::id) == 0;
  };
  const auto votes_in = [&](const ReplicaStatus& replica) {
    return std::ranges::any_of(replica.voters, is_it) ||
           std::ranges::any_of(replica.next_voters, is_it);
  };
  return std::ranges::any_of(answers, [&](const MasterStatus& answer) {
    return std::ranges::any_of(answer.groups, votes_in) ||
           std::ranges::any_of(answer.masters, is_it, &MasterInfo::id);
  });
}

Result<std::vector<MasterId>> given_up(const Survey& survey,
                                       const std::vector<std::string>& names) {
  const std::vector<MasterStatus>& answers = survey.answers;
  const std::vector<MasterInfo>& masters = newest(answers).masters;
  if (masters.empty()) {
    return refused(
        "no master that answers has anything on its disk. If one has taken over the host name of a "
        "master that still runs, give the tool the old host's IP address. Otherwise there is no "
        "fleet to recover; found a new one with `poolkv-master --format`");
  }
  std::vector<MasterId> ids;
  for (const std::string& name : names) {
    const MasterId id = ids.emplace_back(id_called(name));
    if (name == label_of(id) || strangers_in(survey).contains(name) ||
        has_silent_disk(answers, id)) {
      continue;
    }
    if (std::ranges::count(masters, name, &MasterInfo::name) == 0) {
      return Error{ErrorCode::kInvalidArgument,
                   "there is no master named '" + name + "'; `poolkv status` lists them"};
    }
  }
  return ids;
}

// An empty disk may wait at a new address, which the masters can be told only once they recover.
bool answers_with_all_disks(const Survey& survey, const std::string& name) {
  const std::vector<MasterInfo>& masters = newest(survey.answers).masters;
  const auto master = std::ranges::find(masters, name, &MasterInfo::name);
  const auto* answer = master != masters.end() ? answer_of(survey.answers, *master) : nullptr;
  return answer != nullptr && !answer->groups.empty() && !strangers_in(survey).contains(name) &&
         !has_silent_disk(survey.answers, id_called(name));
}

// The surviving voters come first, since the group cannot go on without one of them, and a reset
// must not count without theirs. Then those that the shard map names, and others for the rest.
std::vector<MasterId> choose_voters(const std::vector<MasterStatus>& answers, GroupId group) {
  const MasterStatus& known = newest(answers);
  const std::vector<MasterId>& placed = known.shard_map.at(raw(group));
  const auto rank = [&](const MasterInfo& master) {
    const MasterStatus* answer = answer_of(answers, master);
    const ReplicaStatus* replica = answer != nullptr ? replica_in(*answer, group) : nullptr;
    const bool survives = replica != nullptr && consensus::contains(replica->voters, answer->id);
    return std::pair(!survives, std::ranges::find(placed, master.id));
  };
  std::vector<MasterInfo> masters = known.masters;
  std::ranges::stable_sort(masters, {}, rank);
  std::vector<MasterId> voters;
  for (const MasterInfo& master : masters) {
    if (const MasterStatus* answer = answer_of(answers, master);
        answer != nullptr && voters.size() < placed.size()) {
      voters.push_back(answer->id);
    }
  }
  return voters;
}

// Gives the order to every master again and again, until none of `groups` lacks a leader.
Result<> insist(const Access& access, const protocol::ToMaster& order,
                const std::vector<GroupId>& groups, Term from_term, Duration patience) {
  Session session(access);
  std::set<GroupId> waiting(groups.begin(), groups.end());
  std::optional<GroupId> recovered;
  session.on_message = [&](LinkId, const protocol::FromMaster& message) {
    if (const auto* status = std::get_if<MasterStatus>(&message)) {
      for (const ReplicaStatus& replica : status->groups) {
        if (replica.has_leader && replica.term >= from_term) {
          waiting.erase(replica.group);
        } else if (replica.has_leader && waiting.contains(replica.group) &&
                   (replica.group == kRootGroup || groups.front() != kRootGroup)) {
          recovered = replica.group;
        }
      }
    }
  };
  session.on_connected = [&](LinkId link) {
    session.send(link, order);
    session.send(link, protocol::AskStatus{});
  };
  const Time deadline = Clock::now() + patience;
  while (!session.run_until([&] { return waiting.empty(); }, Clock::now() + kRepeatInterval)) {
    if (recovered) {
      return refused(fmt::format(
          "group {} has recovered meanwhile, and was not reset; see `poolkv status` for the rest",
          raw(*recovered)));
    }
    if (Clock::now() >= deadline) {
      return Error{
          ErrorCode::kOutcomeUnknown,
          fmt::format(
              "the order was given, but {} groups still have no leader; if a master "
              "started or stopped meanwhile, run this again. Otherwise see `poolkv status`, and "
              "that the masters which run can reach each other",
              waiting.size())};
    }
    session.send_to_all(order);
    session.send_to_all(protocol::AskStatus{});
  }
  return {};
}

// Looks at the fleet again for a while, if `plan` asks for that.
template <class Plan>
std::invoke_result_t<Plan, Survey> look_and_plan(const Access& access, Duration patience,
                                                 const Plan& plan) {
  const Time deadline = Clock::now() + std::min(patience, kPatienceWithOwners);
  while (true) {
    const Result<Survey> survey = fetch_survey(access);
    if (!survey) {
      return survey.error();
    }
    auto order = plan(*survey);
    if (order || order.error().code != ErrorCode::kRetry || Clock::now() >= deadline) {
      return order;
    }
  }
}

// The seconds since 2020, which keeps the terms and indexes within what JSON's readers take.
protocol::Generation generation_by_the_clock() {
  using std::chrono::sys_days;
  const auto since = std::chrono::system_clock::now() - sys_days(std::chrono::January / 1 / 2020);
  return protocol::Generation{static_cast<uint64_t>(std::max<int64_t>(since / 1s, 0))};
}

}  // namespace

Diagnosis diagnose(const Survey& survey, const std::vector<MasterId>& gone) {
  const std::vector<MasterStatus>& answers = survey.answers;
  Diagnosis diagnosis{.has_doubted_group = has_doubted_group(answers)};
  for (size_t number = 0; number < newest(answers).shard_map.size(); ++number) {
    const auto group = static_cast<GroupId>(number);
    if (has_leader(answers, group)) {
      continue;
    }
    diagnosis.stopped.push_back(group);
    if (is_lost(answers, gone, group)) {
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
    const MasterStatus* answer = answer_of(answers, master);
    if (answer == nullptr || (answer->id != master.id && answer->groups.empty())) {
      note_silent(answers, master.id, diagnosis);
    }
  }
  if (enforced(Safeguard::kHearEveryMaster)) {
    diagnosis.unheard.merge(strangers_in(survey));
  }
  const auto is_named = [&](const std::string& name) { return has_name_of(gone, id_called(name)); };
  std::erase_if(diagnosis.unheard, is_named);
  std::erase_if(diagnosis.displaced, is_named);
  return diagnosis;
}

std::vector<RollCall> roll_calls(const Survey& survey) {
  const Diagnosis diagnosis = diagnose(survey);
  std::set<std::string> masters;
  std::ranges::set_difference(diagnosis.unheard, survey.strangers,
                              std::inserter(masters, masters.end()));
  std::vector<MasterId> gone;
  std::ranges::transform(masters, std::back_inserter(gone), id_called);
  const bool would_help = strangers_in(survey).empty() && !diagnosis.has_doubted_group &&
                          diagnose(survey, gone).lost != diagnosis.stopped;
  const auto has_stopped = [&](const ReplicaStatus& replica) {
    return replica.is_intact && std::ranges::binary_search(diagnosis.stopped, replica.group);
  };
  std::vector<RollCall> calls;
  for (const MasterStatus& answer : survey.answers) {
    if (answer.caught_up || std::ranges::none_of(answer.groups, has_stopped)) {
      continue;
    }
    protocol::Awaited awaited{masters, owners_awaited_by(answer)};
    if (diagnosis.has_doubted_group) {
      awaited.objectors = {answer.objectors.begin(), answer.objectors.end()};
    }
    if (awaited != protocol::Awaited{}) {
      calls.push_back({answer.name, std::move(awaited), would_help});
    }
  }
  std::ranges::sort(calls, {}, &RollCall::master);
  return calls;
}

std::set<std::string> whom_to_give_up(const Survey& survey) {
  const auto is_rejoining = [](const MasterStatus& answer) {
    return !answer.caught_up && !answer.groups.empty();
  };
  Diagnosis diagnosis = diagnose(survey);
  std::set<std::string> names = std::move(diagnosis.unheard);
  names.merge(diagnosis.displaced);
  const bool is_advised = !names.empty() && strangers_in(survey).empty() &&
                          std::ranges::any_of(survey.answers, is_rejoining) &&
                          plan_recovery(survey, {names.begin(), names.end()});
  return is_advised ? names : std::set<std::string>();
}

Result<protocol::Recover> plan_recovery(const Survey& survey,
                                        const std::vector<std::string>& without) {
  const Result<std::vector<MasterId>> gone = given_up(survey, without);
  if (!gone) {
    return gone.error();
  }
  // A reset takes such a name, since one that was interrupted has replaced the disk that it meant.
  for (const std::string& name : without) {
    if (answers_with_all_disks(survey, name)) {
      return refused(name + " answers, so it is not gone; leave it out of --without");
    }
  }
  const Diagnosis diagnosis = diagnose(survey, *gone);
  if (diagnosis.stopped.empty()) {
    return refused(
        "every group has a leader, so there is nothing to recover; `poolkv remove-master` retires "
        "a master that is gone");
  }
  if (!diagnosis.unheard.empty()) {
    return refused_for_want_of(diagnosis.unheard);
  }
  if (diagnosis.stopped == diagnosis.lost) {
    return refused(fmt::format(
        "without those masters, {} groups lack most of their disks and cannot vouch for their last "
        "writes; bring a master back, or restart the groups empty with `poolkv reset`",
        diagnosis.lost.size()));
  }
  if (!diagnosis.displaced.empty()) {
    return refused_for_want_of(diagnosis.displaced);
  }
  return protocol::Recover{*gone, as_seen(survey.answers)};
}

Result<protocol::Reset> plan_reset(const Survey& survey, const std::vector<std::string>& without,
                                   protocol::Generation earliest) {
  const Result<std::vector<MasterId>> gone = given_up(survey, without);
  if (!gone) {
    return gone.error();
  }
  const Diagnosis diagnosis = diagnose(survey, *gone);
  if (!diagnosis.unheard.empty()) {
    return refused_for_want_of(diagnosis.unheard);
  }
  const std::vector<MasterStatus>& answers = survey.answers;
  const MasterStatus& known = newest(answers);
  const std::vector<GroupId>& lost = diagnosis.lost;
  if (lost.empty()) {
    return refused("no group has lost most of its disks, so nothing was reset");
  }
  if (!diagnosis.displaced.empty()) {
    return refused_for_want_of(diagnosis.displaced);
  }

  protocol::Reset reset{earliest,      {},           as_seen(answers), known.settings,
                        known.masters, known.retired};
  reset.origin = known.origin;
  for (MasterInfo& master : reset.masters) {
    if (const MasterStatus* answer = answer_of(answers, master);
        answer && answer->id != master.id) {
      reset.retired.push_back(std::exchange(master.id, answer->id));
    }
  }
  for (const MasterStatus& answer : answers) {
    reset.newest = std::max(reset.newest, answer.newest);
    for (const ReplicaStatus& replica : answer.groups) {
      reset.generation =
          std::max({reset.generation, successor(protocol::generation_of(replica.term)),
                    successor(protocol::generation_of(replica.last.index))});
    }
  }
  reset.newest = Incarnation{raw(reset.newest) + kIncarnationsSkipped};
  // Every record names owners by numbers that only the root can vouch for.
  for (size_t number = 0; number < known.shard_map.size(); ++number) {
    const auto group = static_cast<GroupId>(number);
    if (lost.front() == kRootGroup || std::ranges::binary_search(lost, group)) {
      reset.groups.push_back({group, choose_voters(answers, group)});
    }
  }
  return reset;
}

Result<> recover(const Access& access, const Gone& gone, Duration patience) {
  Diagnosis diagnosis;
  const auto order = look_and_plan(access, patience, [&](const Survey& survey) {
    Result<protocol::Recover> planned = plan_recovery(survey, gone.masters);
    if (!planned) {
      return planned;
    }
    diagnosis = diagnose(survey, planned->without);
    Result<> checked = check_with_owners(survey, gone.owners);
    if (checked) {
      checked = check_waiting_masters_are_reached(survey);
    }
    return checked ? planned : checked.error();
  });
  if (!order) {
    return order.error();
  }
  std::vector<GroupId> groups;
  std::ranges::set_difference(diagnosis.stopped, diagnosis.lost, std::back_inserter(groups));
  return insist(access, *order, groups, Term{}, patience);
}

Result<std::vector<GroupId>> reset(const Access& access, const Gone& gone, Duration patience) {
  const Time settled = Clock::now() + kPatienceWithLeaders;
  const auto order =
      look_and_plan(access, patience, [&](const Survey& survey) -> Result<protocol::Reset> {
        if (Clock::now() < settled && has_doomed_leader(survey.answers, gone.masters)) {
          return Error{
              ErrorCode::kRetry,
              "some groups have only just lost their disks, so nothing was reset; run this again"};
        }
        Result<protocol::Reset> planned =
            plan_reset(survey, gone.masters, generation_by_the_clock());
        if (!planned) {
          return planned;
        }
        Result<> checked = check_with_owners(survey, gone.owners);
        if (checked) {
          checked = check_voters_are_reached(survey, *planned);
        }
        return checked ? planned : checked.error();
      });
  if (!order) {
    return order.error();
  }
  std::vector<GroupId> groups;
  std::ranges::transform(order->groups, std::back_inserter(groups), &protocol::Reset::Group::id);
  const Term first_term{first_number_of(order->generation)};
  if (const Result<> done = insist(access, *order, groups, first_term, patience); !done) {
    return done.error();
  }
  return groups;
}

}  // namespace poolkv::admin
