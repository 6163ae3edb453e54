#include "owner/daemon/state_paths.h"

#include <linux/magic.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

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
  if (const fs::path given = given_state_folder(options); !given.empty()) {
    fs::remove(note, only_a_note);
    fs::create_symlink(fs::absolute(given, only_a_note), note, only_a_note);
    return {given};
  }
  const fs::path noted = fs::read_symlink(note, only_a_note);
  return noted.empty() ? default_state_folders(socket.parent_path()) : std::vector{noted};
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

bool take_order_to_be_fresh(const Options& options) {
  const std::string order = options.socket + ".fresh";
  const bool is_given = unlink(order.c_str()) == 0;
  if (is_given) {
    spdlog::warn("starting as with --fresh, since {} was there", order);
  }
  return is_given;
}

}  // namespace poolkv::owner
