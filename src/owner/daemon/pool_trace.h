// A pool leaves a trace for later runs that cannot see its keeper's process, as in a container: a
// lock on each of the folders that its owner was given. The keeper holds the locked files with the
// pool, so the trace ends exactly with that, and a run that still has any one of those folders
// finds it. Nothing is written, and a folder's path does not matter.
#pragma once

#include <filesystem>
#include <future>
#include <vector>

#include "base/system.h"
#include "protocol/fleet.h"

namespace poolkv::owner {

class PoolTrace {
 public:
  // A folder that is missing, or hangs, is left out.
  PoolTrace(std::string name, const std::vector<std::filesystem::path>& folders);

  // Whether a pool of this fleet and name exists which no running owner has.
  bool shows_left_pool(protocol::FleetId fleet);
  // Gives the files for the keeper. Until this object ends, the pool counts as in use.
  std::vector<Fd> leave(protocol::FleetId fleet);
  // At once, whichever processes still have these files.
  static void erase(const std::vector<Fd>& files);

 private:
  // A lock belongs to an open file, so each folder is open twice.
  struct Folder {
    Fd for_pool;
    Fd for_run;
  };

  void await_folders();

  const std::string name_;
  std::vector<std::future<Folder>> opening_;
  std::vector<Folder> folders_;
};

}  // namespace poolkv::owner
