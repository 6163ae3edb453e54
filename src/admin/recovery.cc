#include "admin/recovery.h"

#include <fmt/format.h>

#include "admin/status.h"
#include "consensus/recovery/census.h"

namespace poolkv::admin {
namespace {

using protocol::MasterInfo;
using protocol::MasterStatus;
using protocol::ReplicaStatus;

constexpr Duration kRepeatInterval = 250ms;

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

// The masters' own rule, applied from outside, since a master with no replica says nothing.
bool is_lost(const std::vector<MasterStatus>& answers, const std::set<MasterId>& gone,
             GroupId group) {
  consensus::Logs logs;
  for (const MasterStatus& answer : answers) {
    consensus::LogSummary& log = logs[answer.id];
    if (const ReplicaStatus* replica = replica_in(answer, group)) {
      log = {.last = {replica->last.term, replica->last.index},
             .applied = {replica->applied.term, replica->applied.index},
             .voters = replica->voters,
             .next_voters = replica->next_voters,
             .is_intact = replica->is_intact};
    }
  }
  // A name that is no master's counts too: a replica that was down may not know of its removal.
  const std::vector<MasterInfo>& masters = newest(answers).masters;
  const auto is_gone = [&](MasterId disk) {
    return std::ranges::none_of(masters, [&](const MasterInfo& master) {
      return have_same_name(master.id, disk) && !gone.contains(master.id) &&
             answer_of(answers, master) == nullptr;
    });
  };
  const consensus::Census census = take_census(logs, is_gone);
  return census.voters.empty() ? std::ranges::all_of(masters, is_gone, &MasterInfo::id)
                               : census.is_lost;
}

std::vector<protocol::SeenMaster> as_seen(const std::vector<MasterStatus>& answers) {
  std::vector<protocol::SeenMaster> seen;
  seen.reserve(answers.size());
  for (const MasterStatus& answer : answers) {
    seen.push_back({answer.id, answer.known_runs, answer.groups});
  }
  return seen;
}

Result<std::set<MasterId>> given_up(const std::vector<MasterStatus>& answers,
                                    const std::vector<std::string>& names) {
  const std::vector<MasterInfo>& masters = newest(answers).masters;
  if (masters.empty()) {
    return refused(
        "no master has anything on its disk, so there is no fleet to recover; found a new one with "
        "`poolkv-master --format`");
  }
  std::set<MasterId> ids;
  for (const std::string& name : names) {
    const auto master = std::ranges::find(masters, name, &MasterInfo::name);
    if (master == masters.end()) {
      return Error{ErrorCode::kInvalidArgument,
                   "there is no master named '" + name + "'; `poolkv status` lists them"};
    }
    // An empty disk may wait at a new address, which the masters can be told only once they
    // recover.
    if (const MasterStatus* answer = answer_of(answers, *master);
        answer && !answer->groups.empty()) {
      return refused(name + " answers, so it is not gone; leave it out of --without");
    }
    ids.insert(master->id);
  }
  return ids;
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
          fmt::format("the order was given, but {} groups still have no leader; if a master "
                      "started meanwhile, run this again. Otherwise see `poolkv status`",
                      waiting.size())};
    }
    session.send_to_all(order);
    session.send_to_all(protocol::AskStatus{});
  }
  return {};
}

// The seconds since 2020, which keeps the terms and indexes within what JSON's readers take.
protocol::Generation generation_by_the_clock() {
  using std::chrono::sys_days;
  const auto since = std::chrono::system_clock::now() - sys_days(std::chrono::January / 1 / 2020);
  return protocol::Generation{static_cast<uint64_t>(std::max<int64_t>(since / 1s, 0))};
}

}  // namespace

Diagnosis diagnose(const std::vector<MasterStatus>& answers, const std::set<MasterId>& gone) {
  Diagnosis diagnosis;
  for (size_t number = 0; number < newest(answers).shard_map.size(); ++number) {
    if (const auto group = static_cast<GroupId>(number); !has_leader(answers, group)) {
      diagnosis.stopped.push_back(group);
      if (is_lost(answers, gone, group)) {
        diagnosis.lost.push_back(group);
      }
    }
  }
  return diagnosis;
}

Result<protocol::Recover> plan_recovery(const std::vector<MasterStatus>& answers,
                                        const std::vector<std::string>& without) {
  const Result<std::set<MasterId>> gone = given_up(answers, without);
  if (!gone) {
    return gone.error();
  }
  const Diagnosis diagnosis = diagnose(answers, *gone);
  if (diagnosis.stopped.empty()) {
    return refused(
        "every group has a leader, so there is nothing to recover; `poolkv remove-master` retires "
        "a master that is gone");
  }
  if (diagnosis.stopped == diagnosis.lost) {
    return refused(fmt::format(
        "without those masters, {} groups lack most of their disks and cannot vouch for their last "
        "writes; bring a master back, or restart the groups empty with `poolkv reset`",
        diagnosis.lost.size()));
  }
  return protocol::Recover{{gone->begin(), gone->end()}, as_seen(answers)};
}

Result<protocol::Reset> plan_reset(const std::vector<MasterStatus>& answers,
                                   const std::vector<std::string>& without,
                                   protocol::Generation earliest) {
  const Result<std::set<MasterId>> gone = given_up(answers, without);
  if (!gone) {
    return gone.error();
  }
  const MasterStatus& known = newest(answers);
  for (const MasterInfo& master : known.masters) {
    if (answer_of(answers, master) == nullptr && !gone->contains(master.id)) {
      return refused(fmt::format(
          "{0} does not answer, and may have what the others lack; bring it back, or if it is gone "
          "for good add --without {0}",
          master.name));
    }
  }
  const std::vector<GroupId> lost = diagnose(answers, *gone).lost;
  if (lost.empty()) {
    return refused("no group has lost most of its disks, so nothing was reset");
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
    for (const ReplicaStatus& replica : answer.groups) {
      reset.generation =
          std::max({reset.generation, successor(protocol::generation_of(replica.term)),
                    successor(protocol::generation_of(replica.last.index))});
    }
  }
  for (const protocol::OwnerStatus& owner : known.owners) {
    reset.newest = std::max(reset.newest, owner.member.incarnation);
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

Result<> recover(const Access& access, const std::vector<std::string>& without, Duration patience) {
  const auto answers = fetch_answers(access);
  const auto order = answers ? plan_recovery(*answers, without) : answers.error();
  if (!order) {
    return order.error();
  }
  auto [groups, lost] = diagnose(*answers, {order->without.begin(), order->without.end()});
  std::erase_if(groups, [&](GroupId group) { return std::ranges::binary_search(lost, group); });
  return insist(access, *order, groups, Term{}, patience);
}

Result<std::vector<GroupId>> reset(const Access& access, const std::vector<std::string>& without,
                                   Duration patience) {
  const auto answers = fetch_answers(access);
  const auto order =
      answers ? plan_reset(*answers, without, generation_by_the_clock()) : answers.error();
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
