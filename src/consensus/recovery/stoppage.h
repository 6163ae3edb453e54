#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/ids.h"

namespace poolkv::consensus {

struct Context;
class Replica;

// What keeps one master's replicas from taking part.
struct Stoppage {
  uint32_t waiting = 0;  // Replicas that have a log, and need a floor from a census.
  // The voters that must answer before some group can recover from the restart of its majority.
  std::vector<MasterId> awaited;
  std::vector<std::string> awaited_owners;
  bool awaits_strangers = false;  // See roll_call.h.
  std::vector<MasterId> linked;   // The disks that are connected, and this one.
  std::vector<MasterId> unheard;  // The masters of whose names no disk is.
  // Whom an order to recover has to name: the awaited, and the unheard, since they may know better.
  // Empty if no group could go on without them.
  std::vector<MasterId> to_give_up;
  uint32_t lost = 0;             // Groups that have stopped, for want of a majority of their disks.
  uint32_t outdated = 0;         // Stopped groups in which every log lacks what has been seen.
  uint32_t supplanted = 0;       // See Replica::is_supplanted.
  std::vector<MasterId> rivals;  // The linked disks that have another history of some group.
  bool is_ignored = false;  // A linked voter has never answered, as none does to a copy of a disk.
};

Stoppage find_stoppage(const Context& context,
                       const std::map<GroupId, std::unique_ptr<Replica>>& replicas, Time now);

}  // namespace poolkv::consensus
