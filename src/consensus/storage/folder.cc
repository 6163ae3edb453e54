#include "consensus/storage/folder.h"

#include <dirent.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <span>

namespace poolkv::consensus {

Folder::Folder(Path path, Fd folder)
    : path_(std::move(path)), descriptor_(std::make_shared<Fd>(std::move(folder))) {}

Result<Folder> Folder::open(const Path& path) {
  return open_at(AT_FDCWD, path.c_str(), path);
}

Result<Folder> Folder::open_at(int parent, const char* name, Path path) {
  Fd folder(openat(parent, name, O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!folder) {
    return errno_error("cannot open the folder " + path.string());
  }
  return Folder(std::move(path), std::move(folder));
}

FolderEntry Folder::operator/(std::string name) const {
  return {*this, std::move(name)};
}

Result<std::vector<std::string>> Folder::list() const {
  dirent** entries = nullptr;
  const int count = scandirat(descriptor_->get(), ".", &entries, nullptr, nullptr);
  if (count < 0) {
    return errno_error("cannot read " + path_.string());
  }
  std::vector<std::string> names;
  for (dirent* entry : std::span(entries, static_cast<size_t>(count))) {
    names.emplace_back(entry->d_name);
    std::free(entry);
  }
  std::free(static_cast<void*>(entries));
  return names;
}

bool Folder::is_deleted() const {
  struct stat found {};
  return fstat(descriptor_->get(), &found) == 0 && found.st_nlink == 0;
}

Result<> Folder::sync() const {
  if (fsync(descriptor_->get()) != 0) {
    return errno_error("cannot sync the folder " + path_.string());
  }
  return {};
}

Result<Folder> Folder::make_subfolder(const std::string& name) const {
  if (mkdirat(descriptor_->get(), name.c_str(), 0755) != 0 && errno != EEXIST) {
    return errno_error("cannot make the folder " + (path_ / name).string());
  }
  return open_at(descriptor_->get(), name.c_str(), path_ / name);
}

Fd FolderEntry::open(int flags) const {
  return Fd(openat(parent(), name_.c_str(), flags | O_CLOEXEC, 0600));
}

bool FolderEntry::is_missing() const {
  return faccessat(parent(), name_.c_str(), F_OK, 0) != 0 && errno == ENOENT;
}

bool FolderEntry::rename_to(const FolderEntry& target) const {
  return renameat(parent(), name_.c_str(), target.parent(), target.name_.c_str()) == 0;
}

Result<> FolderEntry::rename_durably_to(const FolderEntry& target) const {
  if (!rename_to(target)) {
    return errno_error("cannot make " + target.path().string());
  }
  return target.folder_.sync();
}

void FolderEntry::remove() const {
  unlinkat(parent(), name_.c_str(), 0);
}

}  // namespace poolkv::consensus
