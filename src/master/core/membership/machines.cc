#include "master/core/membership/machines.h"

#include <algorithm>
#include <tuple>

#include "base/sabotage.h"

namespace poolkv::master {

using protocol::Member;
using protocol::OwnerIdentity;

namespace {

// Before format 13, no identity says whether its machine is named.
bool goes_by_kernel(const OwnerIdentity& identity) {
  return *identity.kernel != 0 && !*identity.is_machine_named &&
         enforced(Safeguard::kGroupByKernel);
}

}  // namespace

void inherit_machine(const OwnerIdentity& predecessor, Member& successor) {
  if (is_reclaiming(successor) && goes_by_kernel(predecessor) &&
      goes_by_kernel(successor.identity)) {
    successor.identity.machine = predecessor.machine;
  }
}

std::optional<protocol::Register> keep_machine_from(const protocol::Register& successor,
                                                    const Member& predecessor) {
  OwnerIdentity named = predecessor.identity;
  if (!goes_by_kernel(named) || !goes_by_kernel(successor.identity) ||
      named.machine == successor.identity.machine || named.nonce == successor.identity.nonce ||
      !enforced(Safeguard::kNameMachinesAnew)) {
    return std::nullopt;
  }
  named.is_machine_named = true;
  return protocol::Register{named, predecessor.incarnation};
}

void group_by_kernel(uint64_t kernel, std::span<Member> members, LogIndex version) {
  const auto is_there = [&](const Member& member) {
    return *member.identity.kernel == kernel && member.state != protocol::OwnerState::kRemoved;
  };
  const auto rank = [&](const Member& member) {
    return std::tuple(!is_there(member), !*member.identity.is_machine_named, member.incarnation);
  };
  const std::string name = std::ranges::min_element(members, {}, rank)->identity.machine;
  for (Member& member : members) {
    if (is_there(member) && goes_by_kernel(member.identity) && member.identity.machine != name) {
      member.identity.machine = name;
      member.changed_at = version;
    }
  }
}

}  // namespace poolkv::master
