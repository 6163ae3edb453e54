#include "consensus/storage/file_disk.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/codec.h"
#include "base/master_id.h"

namespace poolkv::consensus {
namespace {

constexpr const char* kLockFile = "lock";

Error invalid(std::string message) {
  return {ErrorCode::kInvalidArgument, std::move(message)};
}

// With any folders above it that are missing, and durably.
Result<> make_folder(const Path& folder) {
  std::error_code error;
  if (exists(folder, error) || !folder.has_relative_path()) {
    return {};
  }
  const Path above = folder.has_parent_path() ? folder.parent_path() : ".";
  if (const Result<> made = make_folder(above); !made) {
    return made;
  }
  if (mkdir(folder.c_str(), 0755) != 0 && errno != EEXIST) {
    return errno_error("cannot make the folder " + folder.string());
  }
  const Result<Folder> parent = Folder::open(above);
  return parent ? parent->sync() : parent.error();
}

// Whoever can open a file can lock it, so the lock is a file that only this user can open.
Result<Fd> lock_folder(const Folder& folder) {
  Result<Fd> lock = open_for_writing(folder / kLockFile);
  if (!lock) {
    return lock;
  }
  // A run that has just been killed may take a moment to let go.
  for (int tries = 0; flock(lock->get(), LOCK_EX | LOCK_NB) != 0; ++tries) {
    if (tries == 100) {
      return invalid("another process is using " + folder.path().string() +
                     "; stop it, or give each master a data folder of its own");
    }
    std::this_thread::sleep_for(20ms);
  }
  return lock;
}

std::vector<std::string> data_files(const Folder& folder) {
  std::vector<std::string> names;
  for (const std::string prefix : {"spare-", "log-", "snapshot-"}) {
    for (const uint64_t number : list_numbered(folder, prefix)) {
      names.push_back(prefix + std::to_string(number));
    }
  }
  return names;
}

// What is missing or damaged, in words. A write that was torn before it was synced is neither.
std::optional<std::string> find_damage(const Folder& folder,
                                       const std::vector<std::string>& id_files) {
  const std::optional<Manifest> manifest = read_manifest(folder);
  if (!manifest) {
    return (folder / kManifestFile).path().string();
  }
  const std::vector<GroupId> groups = list_snapshots(folder);
  if (groups.size() < manifest->snapshots) {
    return "a snapshot in " + folder.path().string();
  }
  // The caller writes these before any snapshot.
  for (const std::string& name : id_files) {
    if (!groups.empty() && !RecordReader(folder / name).next(0)) {
      return (folder / name).path().string();
    }
  }
  for (const GroupId group : groups) {
    if (!read_snapshot_file(folder, group, [](ByteSpan /*chunk*/) { return true; })) {
      return snapshot_file(folder, group).path().string();
    }
  }
  // Each write is synced before the next, so records beyond a gap show damage as the manifest does.
  const SegmentsRead log = read_segments(folder, *manifest, [](Position, ByteSpan) {});
  if (const Position end = std::max(log.end, manifest->log_end); log.whole_until < end) {
    return "the log in " + folder.path().string() + ", at byte " + std::to_string(log.whole_until) +
           " of " + std::to_string(end) + ",";
  }
  return std::nullopt;
}

// The label goes first, so after a crash on the way the rest is moved too.
Result<> set_aside(const Folder& folder, std::vector<std::string> names) {
  const Result<Folder> aside = folder.make_subfolder("set-aside");
  if (!aside) {
    return aside.error();
  }
  std::ranges::copy(data_files(folder), std::back_inserter(names));
  for (const std::string& name : names) {
    const FolderEntry file = folder / name;
    if (auto moved = file.is_missing() ? Result<>() : file.rename_durably_to(*aside / name);
        !moved) {
      return moved;
    }
  }
  return {};
}

// The last run may have died before it synced a file or its name, or after a sync had failed.
Result<> settle_files(const Folder& folder, std::vector<std::string> names) {
  std::ranges::copy(data_files(folder), std::back_inserter(names));
  for (const std::string& name : names) {
    const Fd file = (folder / name).open(O_RDONLY);
    // A file of another user, say, is not damaged, and the same slip may be on every master.
    if (!file && errno != ENOENT) {
      return errno_error("cannot open " + (folder / name).path().string());
    }
    if (const Result<> settled = file ? settle(file) : Result<>(); !settled) {
      return settled;
    }
  }
  return folder.sync();
}

Result<Label> identify(const Folder& folder, const std::string& master_name,
                       const DiskEvents& events, const std::vector<std::string>& id_files) {
  std::vector<std::string> small_files{kLabelFile, kManifestFile};
  small_files.insert(small_files.end(), id_files.begin(), id_files.end());
  if (const Result<> settled = settle_files(folder, small_files); !settled) {
    return settled.error();
  }
  std::optional<std::string> damage;
  RecordReader reader(folder / kLabelFile);
  if (const std::optional<ByteSpan> bytes = reader.next(0)) {
    Result<Label> label = check_label(folder, *bytes, master_name);
    if (!label || !(damage = find_damage(folder, id_files))) {
      return label;
    }
  } else if (!data_files(folder).empty()) {
    damage = (folder / kLabelFile).path().string();
  }
  if (damage) {
    events.on_trouble(invalid(*damage +
                              " is missing or damaged, so this disk cannot be trusted. Its data is "
                              "moved to set-aside/, and this master starts on an empty disk"));
    if (const Result<> moved = set_aside(folder, small_files); !moved) {
      return moved.error();
    }
  }
  const Label label = Label::of(kOldestFormat, master_name, new_disk_id(master_name, entropy()));
  Result<> written = replace_file(folder / kManifestFile, encode(Manifest{}));
  if (!written || !(written = write_label(folder, label))) {
    return written.error();
  }
  return label;
}

}  // namespace

Result<std::unique_ptr<FileDisk>> FileDisk::open(const Path& path, const std::string& master_name,
                                                 const DiskEvents& events,
                                                 const std::vector<std::string>& id_files) {
  if (const Result<> made = make_folder(path); !made) {
    return made.error();
  }
  const Result<Folder> folder = Folder::open(path);
  if (!folder) {
    return folder.error();
  }
  Result<Fd> lock = lock_folder(*folder);
  if (!lock) {
    return lock.error();
  }
  const Result<Label> label = identify(*folder, master_name, events, id_files);
  if (!label) {
    return label.error();
  }
  Result<Fd> manifest = open_for_writing(*folder / kManifestFile);
  if (!manifest) {
    return manifest.error();
  }
  return std::unique_ptr<FileDisk>(
      new FileDisk(std::move(*lock), *folder, *label, std::move(*manifest), events, id_files));
}

FileDisk::FileDisk(Fd lock, Folder folder, Label label, Fd manifest, const DiskEvents& events,
                   const std::vector<std::string>& id_files)
    : lock_(std::move(lock)),
      folder_(std::move(folder)),
      label_(folder_, std::move(label)),
      snapshots_(folder_, label_, events),
      log_(folder_, label_, events, std::move(manifest), [this] { return snapshots_.count(); }),
      watch_(
          folder_.path() / kManifestFile, [this, id_files] { return files(id_files); }, events) {}

std::vector<Path> FileDisk::files(const std::vector<std::string>& id_files) {
  std::vector<Path> paths = snapshots_.files();
  if (!paths.empty()) {
    for (const std::string& name : id_files) {
      paths.push_back(folder_.path() / name);
    }
  }
  paths.push_back(folder_.path() / kLabelFile);
  std::ranges::copy(log_.files(), std::back_inserter(paths));
  return paths;
}

Result<> FileDisk::make_founder(const std::string& master_name) {
  return label_.set_id(founder_id(master_name));
}

}  // namespace poolkv::consensus
