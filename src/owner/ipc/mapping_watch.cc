#include "owner/ipc/mapping_watch.h"

#include <fcntl.h>

#include "base/sabotage.h"

namespace poolkv::owner {

Fd MappingWatch::open_for_worker() {
  const std::string path = "/proc/self/fd/" + std::to_string(file_.get());
  Fd own(open(path.c_str(), O_RDWR | O_CLOEXEC));
  struct flock lock = {.l_type = F_WRLCK};
  if (!own || fcntl(own.get(), F_OFD_SETLK, &lock) != 0) {
    return {};
  }
  leases_->note_lock();
  return own;
}

bool MappingWatch::has_ended() const {
  struct flock lock = {.l_type = F_WRLCK};
  return enforced(Safeguard::kEndAtExec) && leases_->was_mapped_with_lock() &&
         fcntl(file_.get(), F_OFD_GETLK, &lock) == 0 && lock.l_type == F_UNLCK;
}

}  // namespace poolkv::owner
