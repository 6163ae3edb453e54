#include "admin/recovery.h"

#include <fmt/format.h>

#include "admin/status.h"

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

const MasterStatus* answer_of(const std::vector<MasterStatus>& answers, const MasterInfo& master) {
  const auto found = std::ranges::find(answers, master.name, &MasterStatus::name);
  return found != answers.end() ? &*found : nullptr;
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

bool can_vouch(MasterId master, const ReplicaStatus* replica, const ReplicaStatus& best) {
  return replica != nullptr && replica->is_intact &&
         std::ranges::none_of(best.least_logs, [&](const protocol::LeastLog& least) {
           return least.master == master && replica->last < least.end;
         });
}

// The rule of consensus::Rejoin, applied from outside, since a master with no replica says nothing.
bool is_lost(const std::vector<MasterStatus>& answers, const std::set<MasterId>& gone,
             GroupId group) {
  ReplicaStatus best;
  for (const MasterStatus& answer : answers) {
    if (const ReplicaStatus* replica = replica_in(answer, group);
        replica && replica->last > best.last) {
      best = *replica;
    }
  }
  std::set<MasterId> forgetful = gone;
  const std::vector<MasterInfo>& masters = newest(answers).masters;
  for (const MasterInfo& master : masters) {
    const MasterStatus* answer = answer_of(answers, master);
    if (answer != nullptr && !can_vouch(master.id, replica_in(*answer, group), best)) {
      forgetful.insert(master.id);
    }
  }
  // A replica that was down may still count on a master that has been removed since.
  const auto has_forgotten = [&](MasterId id) {
    return forgetful.contains(id) || std::ranges::count(masters, id, &MasterInfo::id) == 0;
  };
  const auto has_quorum_forgotten = [&](const std::vector<MasterId>& voters) {
    return 2 * std::ranges::count_if(voters, has_forgotten) > std::ssize(voters);
  };
  return forgetful.size() == masters.size() || has_quorum_forgotten(best.voters) ||
         has_quorum_forgotten(best.next_voters);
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
    if (answer_of(answers, *master) != nullptr) {
      return refused(name + " answers, so it is not gone; leave it out of --without");
    }
    ids.insert(master->id);
  }
  return ids;
}

// Those that the shard map names, as far as they answer, and others in the place of the rest.
std::vector<MasterId> choose_voters(const std::vector<MasterStatus>& answers, GroupId group) {
  const MasterStatus& known = newest(answers);
  const std::vector<MasterId>& placed = known.shard_map.at(raw(group));
  std::vector<MasterId> voters;
  for (const MasterInfo& master : known.masters) {
    if (answer_of(answers, master) != nullptr) {
      voters.push_back(master.id);
    }
  }
  std::ranges::stable_sort(voters, {}, [&](MasterId id) { return std::ranges::find(placed, id); });
  voters.resize(std::min(voters.size(), placed.size()));
  return voters;
}

// Gives the order to every master again and again, until none of `groups` lacks a leader.
Result<> insist(const Access& access, const protocol::ToMaster& order,
                const std::vector<GroupId>& groups, Term from_term, Duration patience) {
  Session session(access);
  std::set<GroupId> waiting(groups.begin(), groups.end());
  session.on_message = [&](LinkId, const protocol::FromMaster& message) {
    if (const auto* status = std::get_if<MasterStatus>(&message)) {
      for (const ReplicaStatus& replica : status->groups) {
        if (replica.has_leader && replica.term >= from_term) {
          waiting.erase(replica.group);
        }
      }
    }
  };
  session.on_connected = [&](LinkId link) { session.send(link, protocol::AskStatus{}); };
  const Time deadline = Clock::now() + patience;
  while (!session.run_until([&] { return waiting.empty(); }, Clock::now() + kRepeatInterval)) {
    if (Clock::now() >= deadline) {
      return Error{ErrorCode::kOutcomeUnknown,
                   fmt::format("the order was given, but {} groups still have no leader; see "
                               "`poolkv status` and the masters' logs",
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
  return protocol::Recover{newest(answers).fleet, {gone->begin(), gone->end()}};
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
  std::vector<GroupId> lost = diagnose(answers, *gone).lost;
  if (lost.empty()) {
    return refused("no group has lost most of its disks, so nothing was reset");
  }

  protocol::Reset reset{known.fleet, earliest, {}, known.settings, known.masters};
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
