#include "admin/witnesses.h"

#include <fmt/format.h>

#include "base/master_id.h"
#include "base/sabotage.h"

namespace poolkv::admin {
namespace {

using protocol::MasterStatus;
using protocol::OwnerState;

std::string name_of_disk(const MasterStatus& answer, MasterId disk) {
  for (const auto* masters : {&answer.masters, &answer.hearsay.masters}) {
    for (const protocol::MasterInfo& master : *masters) {
      if (have_same_name(master.id, disk)) {
        return master.name;
      }
    }
  }
  return label_of(disk) + " (perhaps a removed master that is still in that owner's --masters)";
}

bool has_left(const protocol::Member& member) {
  return member.state == OwnerState::kRemoved ||
         (member.state == OwnerState::kSilent && member.leaving);
}

// An owner's news of the masters is taken only by one of its own fleet. An empty disk is none, and
// nor is one that has missed a reset.
bool has_had_its_say(const std::string& owner, const MasterStatus& answer) {
  return answer.fleet != protocol::FleetId{} &&
         std::ranges::count(answer.strays, protocol::StrayOwner{owner, true}) == 0;
}

// One that is silent counts too, since it may have come back in a part of the history that these
// disks lack.
std::set<std::string> unheard_owners(const std::vector<MasterStatus>& answers) {
  std::set<std::string> names;
  for (const auto& owner : std::ranges::max_element(answers, {}, &MasterStatus::version)->owners) {
    if (!has_left(owner.member)) {
      names.insert(owner.member.identity.name);
    }
  }
  for (const MasterStatus& answer : answers) {
    for (const std::string& name : answer.witnesses.owners) {
      if (has_had_its_say(name, answer)) {
        names.erase(name);
      }
    }
  }
  return names;
}

Error unreached(const MasterStatus& answer) {
  return {ErrorCode::kRetry,
          fmt::format("no owner reaches {0}, so it may only be cut off from a fleet that runs on; "
                      "mend the network, or start an owner whose --masters has the present address "
                      "of {0}. If {0} has been removed, switch its former hosts off",
                      answer.name)};
}

}  // namespace

Result<> check_with_owners(const Survey& survey, const std::vector<std::string>& gone_owners) {
  if (!enforced(Safeguard::kHearEveryOwner)) {
    return {};
  }
  for (const MasterStatus& answer : survey.answers) {
    for (const auto& [disk, owner] : answer.witnesses.heard) {
      if (std::ranges::count(survey.answers, disk, &MasterStatus::id) == 0) {
        return Error{ErrorCode::kRetry,
                     fmt::format("the owner {} still hears {}, so that disk is not gone; mend the "
                                 "network or add its address to --masters, or else switch it off",
                                 owner, name_of_disk(answer, disk))};
      }
    }
  }
  std::set<std::string> unheard = unheard_owners(survey.answers);
  for (const std::string& name : gone_owners) {
    unheard.erase(name);
  }
  if (unheard.empty()) {
    return {};
  }
  return Error{
      ErrorCode::kRetry,
      fmt::format("some owners reach no master of their own fleet that answers with its "
                  "disk, and may know of others that have later writes; bring them back or "
                  "mend the network, or only if they are down add --without-owners {}",
                  fmt::join(unheard, ","))};
}

Result<> check_voters_are_reached(const Survey& survey, const protocol::Reset& order) {
  for (const MasterStatus& answer : survey.answers) {
    const auto votes_in = [&](const protocol::Reset::Group& group) {
      return std::ranges::count(group.voters, answer.id) > 0;
    };
    if (std::ranges::none_of(order.groups, votes_in)) {
      continue;
    }
    if (!answer.witnesses.orphaned.empty()) {
      return Error{
          ErrorCode::kRetry,
          fmt::format("some owners are not of {}'s fleet, and hear no master of their own, "
                      "which may only be away; bring one back, or only if all are gone "
                      "for good restart these owners: {}",
                      answer.name, fmt::join(answer.witnesses.orphaned, ","))};
    }
    if (answer.witnesses.owners.empty()) {
      return unreached(answer);
    }
  }
  return {};
}

Result<> check_waiting_masters_are_reached(const Survey& survey) {
  for (const MasterStatus& answer : survey.answers) {
    const auto waits = [&](const protocol::ReplicaStatus& replica) {
      return !answer.caught_up && !replica.has_leader &&
             std::ranges::count(replica.voters, answer.id) > 0;
    };
    if (protocol::is_deserted(answer) && std::ranges::any_of(answer.groups, waits)) {
      return unreached(answer);
    }
  }
  return {};
}

}  // namespace poolkv::admin
