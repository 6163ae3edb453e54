// What formatting a disk needs. Every founding master gets the same answers.
#pragma once

#include <string_view>

#include "consensus/groups.h"
#include "protocol/fleet.h"

namespace poolkv::master {

// Derived from the name, so that a master with an empty disk still knows who it is. Never zero.
MasterId master_id(std::string_view name);

struct BootstrapGroup {
  GroupId group{};
  consensus::GroupPlacement placement;
  Bytes first_entry;  // Unless empty, to be applied like a committed proposal.
};

std::vector<BootstrapGroup> bootstrap_groups(const protocol::Settings& settings,
                                             const std::vector<protocol::MasterInfo>& masters);

}  // namespace poolkv::master
