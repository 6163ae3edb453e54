#include "base/private_path.h"

#include <grp.h>
#include <pwd.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <array>
#include <deque>

#include "base/system.h"

namespace poolkv {
namespace {

namespace fs = std::filesystem;

constexpr int kMostLinks = 40;  // As in the kernel.

// In a user namespace root may go by another number, but it still owns "/".
bool is_trusted(uid_t user) {
  struct stat top {};
  return user == 0 || user == geteuid() || (stat("/", &top) == 0 && user == top.st_uid);
}

// Many systems give each user a group of its own, and let that group write to all the user makes.
bool is_group_of_one(gid_t id, uid_t user) {
  std::array<char, 4096> user_text{};
  std::array<char, 4096> group_text{};
  passwd account{};
  group circle{};
  passwd* has_account = nullptr;
  group* has_circle = nullptr;
  getpwuid_r(user, &account, user_text.data(), user_text.size(), &has_account);
  getgrgid_r(id, &circle, group_text.data(), group_text.size(), &has_circle);
  return has_account != nullptr && has_circle != nullptr && account.pw_gid == id &&
         std::string_view(account.pw_name) == circle.gr_name && circle.gr_mem[0] == nullptr;
}

// With one, the group's bits are the most that any user whom it names may do.
bool has_access_list(const fs::path& path) {
  return lgetxattr(path.c_str(), "system.posix_acl_access", nullptr, 0) > 0;
}

// In a sticky folder, such as /tmp, others can add names, but cannot replace those that we own.
Result<> check_one(const fs::path& path, const struct stat& status, bool may_be_sticky) {
  if (!is_trusted(status.st_uid)) {
    return Error{ErrorCode::kInvalidArgument, path.string() + " belongs to another user"};
  }
  const bool others_write =
      (status.st_mode & S_IWOTH) != 0 ||
      ((status.st_mode & S_IWGRP) != 0 &&
       (has_access_list(path) || !is_group_of_one(status.st_gid, status.st_uid)));
  const bool is_harmless =
      S_ISLNK(status.st_mode) || (may_be_sticky && (status.st_mode & S_ISVTX) != 0);
  if (others_write && !is_harmless) {
    return Error{ErrorCode::kInvalidArgument, "another user can write to " + path.string()};
  }
  return {};
}

Result<> walk(const fs::path& path, bool makes_folders) {
  std::error_code shows_in_the_next_step;
  const fs::path whole = fs::absolute(path, shows_in_the_next_step);
  std::deque<fs::path> steps(whole.begin(), whole.end());
  fs::path here;  // It never has a link in it.
  struct stat status {};
  for (int links = 0; !steps.empty();) {
    const fs::path next = (here / steps.front()).lexically_normal();
    steps.pop_front();
    if (makes_folders && mkdir(next.c_str(), 0755) != 0 && errno != EEXIST) {
      return errno_error("cannot create " + next.string());
    }
    if (lstat(next.c_str(), &status) != 0) {
      return errno_error("cannot read " + next.string());
    }
    if (Result<> checked = check_one(next, status, true); !checked) {
      return checked;
    }
    if (!S_ISLNK(status.st_mode)) {
      here = next;
    } else if (++links > kMostLinks) {
      return Error{ErrorCode::kInvalidArgument, path.string() + " has a loop of links"};
    } else {
      const fs::path target = fs::read_symlink(next, shows_in_the_next_step);
      steps.insert(steps.begin(), target.begin(), target.end());
    }
  }
  return here.empty() ? Error{ErrorCode::kInvalidArgument, "'" + path.string() + "' is no path"}
                      : check_one(here, status, false);
}

}  // namespace

Result<> check_private(const fs::path& path) {
  return walk(path, false);
}

Result<> make_private_folder(const fs::path& path) {
  return walk(path, true);
}

}  // namespace poolkv
