#include "owner/daemon/state_paths.h"

#include <linux/magic.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <sys/time.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <fstream>
#include <sstream>

namespace poolkv::owner {
namespace {

namespace fs = std::filesystem;

constexpr const char* kPackagesStateFolder = "/var/lib/poolkv-owner";

// The variable is systemd's.
fs::path given_state_folder(const Options& options) {
  const char* variable = std::getenv("STATE_DIRECTORY");
  const std::string folders = variable != nullptr ? variable : "";
  return options.state_dir.empty() ? folders.substr(0, folders.find(':')) : options.state_dir;
}

// Any user can write to /var/tmp, and no boot empties it. But a socket in /tmp is a trial's, which
// should leave nothing behind.
std::vector<fs::path> default_state_folders(const fs::path& of_socket) {
  struct statfs system {};
  if (statfs(of_socket.c_str(), &system) != 0 || system.f_type != TMPFS_MAGIC ||
      (of_socket / "").string().starts_with("/tmp/")) {
    return {of_socket};
  }
  struct stat folder {};
  if (stat(kPackagesStateFolder, &folder) == 0 && folder.st_uid == geteuid()) {
    return {kPackagesStateFolder, of_socket};
  }
  return {"/var/tmp/poolkv-" + std::to_string(geteuid()), of_socket};
}

std::vector<fs::path> choose_state_folders(const Options& options, const fs::path& socket) {
  std::error_code only_a_note;
  const fs::path note = socket.string() + ".state";
  const fs::path noted = fs::read_symlink(note, only_a_note);
  if (const fs::path given = given_state_folder(options); !given.empty()) {
    if (const fs::path target = fs::absolute(given, only_a_note); target != noted) {
      fs::remove(note, only_a_note);
      fs::create_symlink(target, note, only_a_note);
    }
    return {given};
  }
  return noted.empty() ? default_state_folders(socket.parent_path()) : std::vector{noted};
}

std::string device_of(const fs::path& path) {
  std::error_code then_matches_none;
  const std::string folder = fs::absolute(path, then_matches_none).lexically_normal() / "";
  std::string found;
  size_t longest = 0;
  std::ifstream mounts("/proc/self/mountinfo");
  for (std::string line; std::getline(mounts, line);) {
    std::string skipped;
    std::string device;
    std::string point;
    std::istringstream(line) >> skipped >> skipped >> device >> skipped >> point;
    if (point.size() >= longest && folder.starts_with((fs::path(point) / "").string())) {
      found = device;
      longest = point.size();
    }
  }
  return found;
}

std::string order_to_be_fresh(const Options& options) {
  return options.socket + ".fresh";
}

}  // namespace

std::vector<fs::path> choose_witness_stems(const Options& options) {
  std::error_code cannot_fail;  // The gateway has opened there.
  const fs::path socket =
      fs::weakly_canonical(fs::absolute(options.socket, cannot_fail), cannot_fail);
  const std::string short_name = socket.extension() == ".sock" ? socket.stem() : socket.filename();
  std::string long_name = socket.relative_path();
  std::ranges::replace(long_name, '/', '%');
  std::vector<fs::path> stems = choose_state_folders(options, socket);
  for (fs::path& stem : stems) {
    stem /= stem == socket.parent_path() ? short_name : long_name;
  }
  return stems;
}

bool shares_volume_with_disk(const Options& options, const fs::path& path) {
  return std::ranges::any_of(options.disk, [&](const std::string& folder) {
    return !folder.empty() && device_of(folder) == device_of(path);
  });
}

// Release 0.2 ignores that file. But any run makes a socket, and its stop changes the folder.
bool is_told_to_be_fresh(const Options& options) {
  const fs::path socket = options.socket;
  const std::string order = order_to_be_fresh(options);
  std::error_code is_absent;
  const fs::file_time_type given = fs::last_write_time(order, is_absent);
  if (is_absent) {
    return false;
  }
  const fs::path trace = fs::exists(socket, is_absent) ? socket : socket.parent_path() / ".";
  if (fs::last_write_time(trace, is_absent) > given) {
    spdlog::warn("ignoring {}, since an owner has started or stopped after it was made", order);
    return false;
  }
  spdlog::warn("starting as with --fresh, since {} is there", order);
  return true;
}

void remove_order_to_be_fresh(const Options& options) {
  unlink(order_to_be_fresh(options).c_str());
}

// It leaves a dead socket, as a crash does, since others may change the folder before the next
// start.
void renew_order_to_be_fresh(const Options& options) {
  if (const std::string order = order_to_be_fresh(options); access(order.c_str(), F_OK) == 0) {
    mknod(options.socket.c_str(), S_IFSOCK | S_IRUSR | S_IWUSR, 0);
    utimes(order.c_str(), nullptr);
  }
}

}  // namespace poolkv::owner
