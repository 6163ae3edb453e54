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
  return label_of(disk);
}

bool has_left(const protocol::Member& member) {
  return member.state == OwnerState::kRemoved ||
         (member.state == OwnerState::kSilent && member.leaving);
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
      names.erase(name);
    }
  }
  return names;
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
  return Error{ErrorCode::kRetry,
               fmt::format("some owners reach none of the masters that answer, and may know of "
                           "others that have later writes; bring them back, or only if they are "
                           "down add --without-owners {}",
                           fmt::join(unheard, ","))};
}

Result<> check_voters_are_reached(const Survey& survey, const protocol::Reset& order) {
  for (const MasterStatus& answer : survey.answers) {
    const auto votes_in = [&](const protocol::Reset::Group& group) {
      return std::ranges::count(group.voters, answer.id) > 0;
    };
    if (answer.witnesses.owners.empty() && std::ranges::any_of(order.groups, votes_in)) {
      return Error{ErrorCode::kRetry,
                   fmt::format("no owner reaches {0}, so it may only be cut off from a fleet that "
                               "runs on; mend the network, or start an owner that has {0} in its "
                               "--masters",
                               answer.name)};
    }
  }
  return {};
}

}  // namespace poolkv::admin
