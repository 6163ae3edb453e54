// A folder's name may come to lead elsewhere, as when something is mounted over it. So a master
// opens its folder once, and reaches every file through that descriptor: its files stay together.
#pragma once

#include <filesystem>
#include <memory>
#include <vector>

#include "base/system.h"

namespace poolkv::consensus {

using Path = std::filesystem::path;

class FolderEntry;

// Copies share the descriptor, and any thread may use one.
class Folder {
 public:
  static Result<Folder> open(const Path& path);

  // Where it was when it was opened.
  const Path& path() const { return path_; }
  FolderEntry operator/(std::string name) const;

  Result<std::vector<std::string>> list() const;
  bool is_deleted() const;
  Result<> sync() const;
  // It may be there already.
  Result<Folder> make_subfolder(const std::string& name) const;

 private:
  friend FolderEntry;

  Folder(Path path, Fd folder);
  static Result<Folder> open_at(int parent, const char* name, Path path);

  Path path_;
  std::shared_ptr<const Fd> descriptor_;
};

// A name in a folder, whether or not a file has it.
class FolderEntry {
 public:
  FolderEntry(Folder folder, std::string name)
      : folder_(std::move(folder)), name_(std::move(name)) {}

  // Where people, and the master's next run, would look for it.
  Path path() const { return folder_.path() / name_; }
  FolderEntry with_suffix(const char* suffix) const { return {folder_, name_ + suffix}; }

  // These tell of a failure through errno.
  Fd open(int flags) const;
  bool rename_to(const FolderEntry& target) const;

  Result<> rename_durably_to(const FolderEntry& target) const;
  bool is_missing() const;
  void remove() const;

 private:
  int parent() const { return folder_.descriptor_->get(); }

  Folder folder_;
  std::string name_;
};

}  // namespace poolkv::consensus
