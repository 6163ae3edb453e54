#pragma once

#include <map>
#include <span>

#include "protocol/control.h"

namespace poolkv::owner {

// Which process has answered for each master. A group goes back in time only through a roll call,
// and holds none while most of its voters keep running. So an heir can rule that out by itself.
class MasterRuns {
 public:
  void on_answer(LinkId link, const protocol::CheckInReply& reply, bool is_suspect);
  void on_link_down(LinkId link);

  // Without those that may be on backups. An heir whose disk opens late cannot object to them.
  // After them come those of `earlier`, since a master that is out of reach may still be running.
  std::vector<protocol::MasterRun> latest(std::span<const protocol::MasterRun> earlier = {}) const;
  // Whether those of `runs` that still answer are most voters of the root and of every shard.
  bool are_most_voters(std::span<const protocol::MasterRun> runs, size_t shards) const;

 private:
  struct Master {
    protocol::MasterRun run{};
    LinkId link{};  // Which the standings came by.
    std::vector<protocol::Standing> standings;
    bool is_suspect = false;
  };

  std::map<MasterId, Master> masters_;
};

}  // namespace poolkv::owner
