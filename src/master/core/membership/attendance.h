#pragma once

#include <set>

#include "consensus/recovery/roll_call.h"
#include "protocol/fleet.h"

namespace poolkv::master {

// A master and the operator's tool come to the same count, since both call this.
consensus::Attendance attendance_of(auto&& members, const std::set<std::string_view>& checked_in) {
  consensus::Attendance attendance;
  for (const protocol::Member& member : members) {
    if (member.state == protocol::OwnerState::kRemoved) {
      continue;
    }
    if (checked_in.contains(member.identity.name)) {
      ++attendance.present;
    } else {
      (member.state == protocol::OwnerState::kSilent ? attendance.silent : attendance.missing)
          .push_back(member.identity.name);
    }
  }
  return attendance;
}

}  // namespace poolkv::master
