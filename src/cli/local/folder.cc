#include "cli/local/folder.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>

#include <fstream>

#include "base/private_path.h"
#include "base/text.h"
#include "cli/local/plan.h"
#include "keeper/messages.h"

namespace poolkv::local {
namespace {

namespace fs = std::filesystem;

// `poolkv credentials` makes folders that look the same, and those must never be deleted.
constexpr const char* kMarkOfUp = "made-by-poolkv-up";

fs::path credentials_in(const std::string& dir) {
  return fs::path(dir) / "credentials";
}

bool is_there(const fs::path& path) {
  std::error_code counts_as_absent;
  return fs::exists(fs::symlink_status(path, counts_as_absent));
}

Error in_the_way(const fs::path& path) {
  return {ErrorCode::kInvalidArgument,
          path.string() +
              " is in the way, and `poolkv up` did not make it; move it, or choose another --dir"};
}

Result<> check_it_may_go(const Cluster& old) {
  if (!find_processes(old.nodes()).empty()) {
    return Error{ErrorCode::kInvalidArgument,
                 fmt::format("a cluster is running in {}; stop it with `poolkv down --dir {}`, "
                             "or choose another --dir",
                             old.dir, shell_word(old.dir))};
  }
  for (size_t number = 0; number < old.owners.size(); ++number) {
    const std::string disk = owners_disk(old.dir, number);
    if (old.owners[number].data_dir == disk && is_there(disk)) {
      return Error{ErrorCode::kInvalidArgument,
                   fmt::format("the disks of a stopped cluster are in {0}, and a new one cannot "
                               "use their values; run each argv in {0}/cluster.json to start it "
                               "again, or delete {0}/o*.disk, or choose another --dir",
                               old.dir)};
    }
  }
  return {};
}

// Only what `up` has made in this very place, and so no master's folder if it has been renamed.
std::vector<fs::path> leftovers_of(const Cluster& old) {
  std::vector<fs::path> leftovers;
  if (is_there(credentials_in(old.dir) / kMarkOfUp)) {
    leftovers.push_back(credentials_in(old.dir));
  }
  for (size_t number = 0; number < old.masters.size(); ++number) {
    const fs::path disk = fmt::format("{}/m{}", old.dir, number);
    if (old.masters[number].data_dir == disk) {
      leftovers.push_back(disk);
    }
  }
  return leftovers;
}

Result<> check_nothing_is_in_the_way(const Cluster& cluster,
                                     const std::vector<fs::path>& leftovers = {}) {
  std::vector<fs::path> wanted;
  if (!cluster.credentials.empty()) {
    wanted.push_back(credentials_in(cluster.dir));
  }
  for (const Node& node : cluster.nodes()) {
    if (!node.data_dir.empty()) {
      wanted.emplace_back(node.data_dir);
    }
  }
  std::erase_if(wanted,
                [&](const fs::path& path) { return std::ranges::count(leftovers, path) > 0; });
  if (const auto taken = std::ranges::find_if(wanted, is_there); taken != wanted.end()) {
    return in_the_way(*taken);
  }
  return {};
}

Result<> make_credentials(const fs::path& folder) {
  if (Result<> made = make_private_folder(folder); !made) {
    return made;
  }
  std::ofstream(folder / kMarkOfUp) << "The next `poolkv up` deletes this folder.\n";
  return net::issue_credentials(folder);
}

// Whoever can open a file can lock it, so the lock is a file that only this user can open.
Result<Fd> lock_folder(const std::string& dir) {
  const std::string path = dir + "/up.lock";
  Fd lock(open(path.c_str(), O_WRONLY | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0600));
  if (!lock) {
    return errno_error("cannot write " + path);
  }
  if (flock(lock.get(), LOCK_EX | LOCK_NB) != 0) {
    return Error{ErrorCode::kInvalidArgument, "another `poolkv up` is starting a cluster in " +
                                                  dir + "; wait for it, or choose another --dir"};
  }
  return lock;
}

}  // namespace

Result<Fd> prepare_folder(const std::string& dir) {
  if (const Result<> made = make_private_folder(dir); !made) {
    return Error{made.error().code,
                 made.error().message + "; give --dir a folder that only you can change"};
  }
  return lock_folder(dir);
}

Result<> make_room_for(const Cluster& cluster) {
  if (!is_there(cluster.dir + "/cluster.json")) {
    return {};
  }
  const Result<Cluster> old = read_cluster(cluster.dir);
  if (!old) {
    return Error{old.error().code, old.error().message + "; move it, or choose another --dir"};
  }
  const std::vector<fs::path> leftovers = leftovers_of(*old);
  Result<> done = check_it_may_go(*old);
  if (!done || !(done = check_nothing_is_in_the_way(cluster, leftovers)) ||
      !(done = kill_nodes(old->keepers))) {
    return done;
  }
  for (const fs::path& path : leftovers) {
    std::error_code shows_in_the_next_step;
    fs::remove_all(path, shows_in_the_next_step);
  }
  return {};
}

Result<> furnish_folder(const Cluster& cluster) {
  Result<> done = check_nothing_is_in_the_way(cluster);
  if (done) {
    done = write_cluster(cluster);  // First, so that a failed start can be cleared out.
  }
  if (done && !cluster.credentials.empty()) {
    done = make_credentials(credentials_in(cluster.dir));
  }
  for (size_t i = 0; done && i < cluster.owners.size(); ++i) {
    done = make_private_folder(fs::path(cluster.owners[i].socket).parent_path());
  }
  return done;
}

void remove_disks(const Cluster& cluster) {
  for (const Node& owner : cluster.owners) {
    if (std::error_code ignored; !owner.data_dir.empty()) {
      fs::remove_all(owner.data_dir, ignored);
    }
  }
}

// Sockets whose paths would be too long have a folder elsewhere, which goes once it is empty.
void remove_sockets(const Cluster& cluster) {
  for (const Node& owner : cluster.owners) {
    const fs::path folder = fs::path(owner.socket).parent_path();
    std::error_code ignored;
    if (!check_private(folder)) {
      continue;
    }
    for (const std::string& socket : {owner.socket, keeper::socket_beside(owner.socket)}) {
      if (fs::is_socket(socket, ignored)) {
        fs::remove(socket, ignored);
      }
    }
    if (!fs::equivalent(folder, cluster.dir, ignored)) {
      for (const char* witness_file : {".witness0", ".witness1"}) {
        fs::remove(folder / (owner.name + witness_file), ignored);
      }
      fs::remove(folder, ignored);
    }
  }
}

}  // namespace poolkv::local
