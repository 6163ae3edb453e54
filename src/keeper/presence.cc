#include "keeper/presence.h"

#include <fcntl.h>

#include <filesystem>

#include "base/checksum.h"

namespace poolkv::keeper {
namespace {

Fd open_folder_of(const std::filesystem::path& socket) {
  return Fd(open((socket.parent_path() / ".").c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
}

// Keepers may share a folder, so each has a byte of its own.
struct flock lock_for(const std::filesystem::path& socket, int16_t type) {
  const std::string name = socket.filename();
  return {.l_type = type, .l_whence = SEEK_SET, .l_start = crc32c(as_bytes(name)), .l_len = 1};
}

}  // namespace

Fd show_presence(const std::string& socket) {
  Fd folder = open_folder_of(socket);
  const struct flock lock = lock_for(socket, F_RDLCK);
  return fcntl(folder.get(), F_OFD_SETLK, &lock) == 0 ? std::move(folder) : Fd();
}

bool is_present(const std::string& socket) {
  struct flock lock = lock_for(socket, F_WRLCK);
  return fcntl(open_folder_of(socket).get(), F_OFD_GETLK, &lock) == 0 && lock.l_type != F_UNLCK;
}

}  // namespace poolkv::keeper
