#include "owner/daemon/keeper_place.h"

#include <sys/stat.h>

#include <filesystem>

#include "keeper/presence.h"

namespace poolkv::owner {
namespace {

namespace fs = std::filesystem;
using protocol::KeeperPlace;
using protocol::PoolId;

bool is_same_socket(const KeeperPlace& one, const KeeperPlace& other) {
  return one.device == other.device && one.folder == other.folder &&
         fs::path(one.socket).filename() == fs::path(other.socket).filename();
}

bool is_other_boot(uint64_t kernel, const Successor& successor) {
  return kernel != 0 && *successor.identity.kernel != 0 && kernel != *successor.identity.kernel;
}

// Its boot id and its folders then tell this run nothing about the predecessor's pool.
bool may_be_other_host(const protocol::OwnerIdentity& former, const Successor& successor) {
  const protocol::OwnerIdentity& own = successor.identity;
  const bool is_same_kernel = *own.kernel != 0 && *own.kernel == *former.kernel;
  return !is_same_kernel && own.machine != former.machine && own.address != former.address &&
         successor.old_pool == PoolId{};
}

bool may_be_kept_at(const KeeperPlace& former, const Successor& successor) {
  const KeeperPlace own = place_of_keeper(successor.keeper);
  // A keeper makes its socket again if its folder is replaced.
  const bool has_asked_it = is_same_socket(own, former) ||
                            (successor.old_pool != PoolId{} && own.socket == former.socket);
  if (former.socket.empty() || has_asked_it) {
    return false;
  }
  const bool sees_its_folder = is_same_socket(place_of_keeper(former.socket), former);
  return !sees_its_folder || keeper::is_present(former.socket);
}

// The id is not enough, since a disk passes it on to a new pool while the old one may be kept. If
// the pool does not name its last run, a label that the predecessor has closed can tell: a pool
// has seen every commit that its own run has written there.
bool has_pool_of(const protocol::Member& predecessor, const Successor& successor) {
  const Incarnation last = successor.joined_as;
  const bool was_its_run =
      last >= predecessor.incarnation || std::ranges::count(predecessor.pool->awaited, last) > 0;
  const bool is_latest =
      !successor.has_disk ||
      (successor.closed_disk_as == predecessor.incarnation && !successor.is_disk_ahead);
  return successor.old_pool == predecessor.pool->last_id && (was_its_run || is_latest);
}

// The root has no keeper on record for a run before format 13, or for one that has yet to report.
bool may_be_at_unknown_place(const protocol::Member& predecessor, const Successor& successor) {
  const protocol::KeptPool& pool = *predecessor.pool;
  // From format 13, a run that has ever had a keeper reports its place together with the id.
  const PoolId id = *predecessor.identity.kernel != 0 ? pool.id : pool.last_id;
  return id != PoolId{} && !has_pool_of(predecessor, successor);
}

}  // namespace

KeeperPlace place_of_keeper(const std::string& socket) {
  std::error_code gives_no_path;
  const fs::path path = fs::absolute(socket, gives_no_path);
  struct stat folder {};
  stat(path.parent_path().c_str(), &folder);  // A folder that is missing equals no other.
  return {.is_known = true, .socket = path, .device = folder.st_dev, .folder = folder.st_ino};
}

std::string word_of_loss(const Successor& successor, Incarnation predecessor) {
  return successor.socket + ".gone-" + std::to_string(raw(predecessor));
}

bool may_be_kept_elsewhere(const protocol::Member& predecessor, const Successor& successor) {
  const protocol::KeptPool& pool = *predecessor.pool;
  // Release 0.2 tells only its disk. A restart closes that too.
  const bool has_shut_down =
      pool.is_shutting_down && successor.closed_disk_as == predecessor.incarnation;
  std::error_code counts_as_absent;
  if (fs::exists(word_of_loss(successor, predecessor.incarnation), counts_as_absent)) {
    return false;
  }
  const bool is_all_on_disk = *pool.is_all_on_disk || has_shut_down;
  // With a blank disk it would become the heir, and keep out the host that has the copies.
  if (may_be_other_host(predecessor.identity, successor)) {
    return !is_all_on_disk || successor.closed_disk_as == Incarnation{};
  }
  if (is_all_on_disk || is_other_boot(*predecessor.identity.kernel, successor)) {
    return false;
  }
  return pool.keeper->is_known ? may_be_kept_at(*pool.keeper, successor)
                               : may_be_at_unknown_place(predecessor, successor);
}

}  // namespace poolkv::owner
