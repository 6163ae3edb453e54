#include "master/core/membership/absences.h"

#include <boost/algorithm/string/join.hpp>

#include "base/sabotage.h"
#include "base/text.h"

namespace poolkv::master {

using consensus::contains;
using consensus::has_name_of;
using protocol::MasterInfo;

// This disk may have missed a change of members, so no order is advised over a stranger's head.
protocol::RollCall Absences::roll_call() const {
  protocol::RollCall call{.master = own_.name};
  if (stoppage_.outdated > 0) {
    call.awaited.objectors = own_.objectors;
  }
  if (!stoppage_.awaited.empty() || !stoppage_.awaited_owners.empty() ||
      stoppage_.awaits_strangers) {
    std::ranges::copy(silent_masters(), std::back_inserter(call.awaited.masters));
    call.awaited.owners = stoppage_.awaited_owners;
    std::ranges::sort(call.awaited.owners);
    call.can_be_excused =
        stoppage_.outdated == 0 && stoppage_.lost < stoppage_.waiting && !stoppage_.is_ignored &&
        (stoppage_.awaited.empty() || !stoppage_.to_give_up.empty()) && strangers().empty();
  }
  return call;
}

std::vector<std::string> Absences::rivals() const {
  std::vector<std::string> names;
  std::ranges::transform(stoppage_.rivals, std::back_inserter(names),
                         std::bind_front(&Absences::name_of, this));
  return names;
}

std::set<std::string> Absences::only_listed() const {
  std::set<std::string> names;
  for (const MasterInfo& master : listed_) {
    if (std::ranges::count(own_.masters, master.name, &MasterInfo::name) == 0 &&
        !has_name_of(stoppage_.linked, master.id)) {
      names.insert(master.name);
    }
  }
  return names;
}

std::set<std::string> Absences::strangers() const {
  std::set<std::string> names = only_listed();
  std::erase_if(names, [&](const auto& name) { return std::ranges::count(removed_, name) > 0; });
  for (const MasterInfo& master : own_.hearsay.masters) {
    if (std::ranges::count(own_.masters, master.id, &MasterInfo::id) == 0 &&
        !contains(stoppage_.linked, master.id)) {
      names.insert(master.name);
    }
  }
  return names;
}

bool Absences::lacks_strangers() const {
  return std::ranges::any_of(only_listed(), [&](const std::string& name) {
    return std::ranges::count(removed_, name) == 0 && !has_name_of(excused_, id_called(name));
  });
}

Result<> Absences::check(const protocol::RecoveryOrder& order) const {
  const bool has_stopped = stoppage_.waiting + stoppage_.lost > 0;
  if (!has_stopped && !has_log()) {
    return Error{ErrorCode::kRefused,
                 own_.name +
                     " has an empty disk, and catches up once the others have elected; give the "
                     "order to those, as `poolkv status` prints it"};
  }
  if (Result<> known = check_names(order); !known || !has_stopped) {
    return known;
  }
  if (Result<> gone = check_masters_are_gone(order.masters); !gone) {
    return gone;
  }
  std::set<std::string> left_out = silent_masters();
  for (const std::string& named : order.masters) {
    std::erase_if(left_out, [&](const std::string& name) {
      return have_same_name(id_called(name), id_called(named));
    });
  }
  if (!left_out.empty() && enforced(Safeguard::kHearEveryMaster)) {
    const std::string names = boost::join(left_out, ",");
    return Error{ErrorCode::kRefused,
                 names +
                     " does not answer, and may have what the others lack; bring it back, or "
                     "only if it is gone for good add --without " +
                     shell_word(names)};
  }
  const bool are_all_lost =
      stoppage_.waiting == 0 || (stoppage_.lost >= stoppage_.waiting && stoppage_.outdated == 0);
  if (are_all_lost || (!stoppage_.awaited.empty() && stoppage_.to_give_up.empty())) {
    return Error{ErrorCode::kRefused,
                 "without those masters, the groups lack most of their disks and cannot vouch for "
                 "their last writes; bring a master back, or format the fleet anew, as "
                 "docs/operating/disasters.md explains"};
  }
  if (stoppage_.is_ignored) {
    return Error{ErrorCode::kRetry,
                 "other masters are linked, but do not answer this one's roll call; if its disk is "
                 "a copy of one that is in use, stop it"};
  }
  return {};
}

Result<> Absences::check_names(const protocol::RecoveryOrder& order) const {
  const auto unknown = [&](const std::string& kind, const std::string& name) {
    return Error{ErrorCode::kInvalidArgument,
                 "there is no " + kind + " named '" + name + "', as far as " + own_.name +
                     " knows; its log and `poolkv status` say whom it waits for"};
  };
  const auto name_of_owner = [](const auto& owner) { return owner.member.identity.name; };
  for (const std::string& name : order.masters) {
    if (!knows_master(name)) {
      return unknown("master", name);
    }
  }
  for (const std::string& name : order.owners) {
    if (std::ranges::find(own_.owners, name, name_of_owner) == own_.owners.end()) {
      return unknown("owner", name);
    }
  }
  return {};
}

// A link outlasts its master for a few seconds, and so does an owner's memory of it.
Result<> Absences::check_masters_are_gone(const std::vector<std::string>& names) const {
  const std::set<std::string> silent = silent_masters();
  for (const MasterInfo& master : own_.masters) {
    if (std::ranges::count(names, master.name) > 0 && contains(stoppage_.linked, master.id) &&
        !silent.contains(master.name) && !has_name_of(excused_, master.id)) {
      return Error{ErrorCode::kRetry,
                   master.name + " answers, so it is not gone; leave it out of --without"};
    }
  }
  for (const auto& [disk, owner] : own_.witnesses.heard) {
    if (!contains(stoppage_.linked, disk) && enforced(Safeguard::kAskOwnersToRecover)) {
      return Error{ErrorCode::kRetry,
                   "the owner " + owner + " still hears " + name_of(disk) +
                       ", so that disk is not gone; mend the network, or else switch it off"};
    }
  }
  return {};
}

std::set<std::string> Absences::silent_masters() const {
  std::set<std::string> names = strangers();
  names.merge(only_listed());  // One that was removed may have been added again since.
  for (const std::vector<MasterId>* disks : {&stoppage_.awaited, &stoppage_.unheard}) {
    for (const MasterId disk : *disks) {
      names.insert(name_of(disk));
    }
  }
  std::erase_if(names, [&](const auto& name) { return has_name_of(excused_, id_called(name)); });
  return names;
}

bool Absences::has_log() const {
  return std::ranges::any_of(own_.groups, [](const protocol::ReplicaStatus& replica) {
    return replica.last.index != LogIndex{};
  });
}

// A log may have a voter that the root has forgotten.
bool Absences::knows_master(const std::string& name) const {
  const MasterId disk = id_called(name);
  return name_of(disk) != label_of(disk) ||
         std::ranges::any_of(own_.groups,
                             [&](const protocol::ReplicaStatus& replica) {
                               return has_name_of(replica.voters, disk) ||
                                      has_name_of(replica.next_voters, disk);
                             }) ||
         has_name_of(stoppage_.awaited, disk) || has_name_of(excused_, disk);
}

std::string Absences::name_of(MasterId disk) const {
  for (const std::vector<MasterInfo>* masters : {&own_.masters, &own_.hearsay.masters, &listed_}) {
    for (const MasterInfo& master : *masters) {
      if (have_same_name(master.id, disk)) {
        return master.name;
      }
    }
  }
  return label_of(disk);
}

}  // namespace poolkv::master
