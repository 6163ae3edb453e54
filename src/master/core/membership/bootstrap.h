// What a group starts from, when a disk is formatted. Every master gets the same answers.
#pragma once

#include "master/core/membership/shard_map.h"

namespace poolkv::master {

struct BootstrapGroup {
  GroupId group{};
  consensus::GroupPlacement placement;
  Bytes first_entry;  // Unless empty, to be applied like a committed proposal.
};

std::vector<BootstrapGroup> bootstrap_groups(const protocol::Settings& settings,
                                             const std::vector<protocol::MasterInfo>& masters,
                                             Leaders leaders = Leaders::kSpread);

}  // namespace poolkv::master
