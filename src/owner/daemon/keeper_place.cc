#include "owner/daemon/keeper_place.h"

#include <sys/stat.h>

#include <filesystem>

#include "keeper/presence.h"

namespace poolkv::owner {
namespace {

namespace fs = std::filesystem;
using protocol::KeeperPlace;

bool is_same_socket(const KeeperPlace& one, const KeeperPlace& other) {
  return one.device == other.device && one.folder == other.folder &&
         fs::path(one.socket).filename() == fs::path(other.socket).filename();
}

// Before format 13 the root knows neither the place nor the boot, nor whether a disk or a keeper
// has kept the pool. But only a keeper lets a run announce a restart. A keeper's socket at the
// successor's path, even a dead one, counts as the former keeper's.
bool may_be_at_unknown_place(const protocol::KeptPool& pool, const Successor& successor) {
  std::error_code counts_as_absent;
  return pool.id != protocol::PoolId{} && (pool.is_restarting || !successor.has_disk) &&
         !fs::is_socket(successor.keeper, counts_as_absent);
}

}  // namespace

KeeperPlace place_of_keeper(const std::string& socket) {
  std::error_code gives_no_path;
  const fs::path path = fs::absolute(socket, gives_no_path);
  struct stat folder {};
  stat(path.parent_path().c_str(), &folder);  // A folder that is missing equals no other.
  return {.is_known = true, .socket = path, .device = folder.st_dev, .folder = folder.st_ino};
}

bool may_be_kept_elsewhere(const protocol::Member& predecessor, const Successor& successor) {
  const protocol::KeptPool& pool = *predecessor.pool;
  const uint64_t kernel = *predecessor.identity.kernel;
  const bool is_other_boot = kernel != 0 && successor.kernel != 0 && kernel != successor.kernel;
  if (*pool.is_all_on_disk || is_other_boot) {
    return false;
  }
  const KeeperPlace& former = *pool.keeper;
  if (!former.is_known) {
    return may_be_at_unknown_place(pool, successor);
  }
  const KeeperPlace own = place_of_keeper(successor.keeper);
  // A keeper makes its socket again if its folder is replaced.
  const bool has_asked_it =
      is_same_socket(own, former) || (successor.has_old_pool && own.socket == former.socket);
  if (former.socket.empty() || has_asked_it) {
    return false;
  }
  const bool sees_its_folder = is_same_socket(place_of_keeper(former.socket), former);
  return !sees_its_folder || keeper::is_present(former.socket);
}

}  // namespace poolkv::owner
