// What a group starts from, when a disk is formatted or an operator resets it. Every master gets
// the same answers.
#pragma once

#include "consensus/groups.h"
#include "protocol/recovery.h"

namespace poolkv::master {

struct BootstrapGroup {
  GroupId group{};
  consensus::GroupPlacement placement;
  Bytes first_entry;  // Unless empty, to be applied like a committed proposal.
};

std::vector<BootstrapGroup> bootstrap_groups(const protocol::Settings& settings,
                                             const std::vector<protocol::MasterInfo>& masters);

// The order must be sound: see order_checks.h.
std::vector<std::pair<GroupId, consensus::Foundation>> foundations(const protocol::Reset& reset);

}  // namespace poolkv::master
