#include "consensus/storage/file_disk.h"

#include <fcntl.h>
#include <sys/file.h>

#include "base/codec.h"

namespace poolkv::consensus {
namespace {

// Raise it with every change to what is on disk: records, log entries or snapshots.
constexpr uint32_t kFormatVersion = 3;
constexpr const char* kLabelFile = "label";

struct Label {
  uint32_t version = 0;
  std::string master_name;
};

Error invalid(std::string message) {
  return {ErrorCode::kInvalidArgument, std::move(message)};
}

Result<Fd> lock_folder(const Path& folder) {
  std::error_code seen_by_open;
  std::filesystem::create_directories(folder, seen_by_open);
  Fd lock(open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!lock) {
    return errno_error("cannot open the data folder " + folder.string());
  }
  // A run that has just been killed may take a moment to let go.
  for (int tries = 0; flock(lock.get(), LOCK_EX | LOCK_NB) != 0; ++tries) {
    if (tries == 100) {
      return invalid("another process is using " + folder.string() +
                     "; stop it, or give each master a data folder of its own");
    }
    std::this_thread::sleep_for(20ms);
  }
  return lock;
}

Result<> check_label(const Path& folder, ByteSpan bytes, const std::string& master_name) {
  uint32_t version = 0;  // It comes first in every format.
  std::ignore = Decoder(bytes).read(version);
  const std::optional<Label> label = decode<Label>(bytes);
  if (version != kFormatVersion || !label) {
    return invalid(folder.string() + " has format " + std::to_string(version) +
                   ", and this program reads only format " + std::to_string(kFormatVersion) +
                   "; run the version that wrote it");
  }
  if (label->master_name != master_name) {
    return invalid(folder.string() + " belongs to the master '" + label->master_name +
                   "'; give this one a data folder of its own");
  }
  return {};
}

// The unreadable file goes after the data, so after a crash on the way the rest is moved too.
Result<> set_aside(const Path& folder, const std::vector<std::string>& id_files) {
  const Path aside = folder / "set-aside";
  std::error_code seen_by_rename;
  std::filesystem::create_directory(aside, seen_by_rename);
  std::vector<std::string> names;
  for (const std::string prefix : {"spare-", "log-", "snapshot-"}) {
    for (const uint64_t number : list_numbered(folder, prefix)) {
      names.push_back(prefix + std::to_string(number));
    }
  }
  std::ranges::copy_if(id_files, std::back_inserter(names),
                       [&](const std::string& name) { return exists(folder / name); });
  for (const std::string& name : names) {
    if (auto moved = rename_durably(folder / name, aside / name); !moved) {
      return moved;
    }
  }
  return {};
}

Result<> identify(const Path& folder, const std::string& master_name, const DiskEvents& events,
                  std::vector<std::string> id_files) {
  id_files.emplace_back(kLabelFile);
  // A file of another user, say, is not damaged, and the same slip may be on every master.
  for (const std::string& name : id_files) {
    const Fd file(open((folder / name).c_str(), O_RDONLY | O_CLOEXEC));
    if (!file && errno != ENOENT && errno != EIO) {
      return errno_error("cannot open " + (folder / name).string());
    }
  }
  RecordReader reader(folder / kLabelFile);
  const std::optional<ByteSpan> label = reader.next(0);
  if (auto checked = label ? check_label(folder, *label, master_name) : Result<>(); !checked) {
    return checked;
  }
  const auto unreadable = std::ranges::find_if(
      id_files, [&](const std::string& name) { return !RecordReader(folder / name).next(0); });
  // A master writes its label before anything else, and the other files before any snapshot.
  const bool has_data = !list_numbered(folder, "snapshot-").empty() ||
                        (!label && !list_numbered(folder, "log-").empty());
  if (unreadable != id_files.end() && has_data) {
    events.on_trouble(invalid((folder / *unreadable).string() +
                              " is missing or damaged, so the data beside it cannot be trusted. It "
                              "is moved to set-aside/, and this master starts on an empty disk"));
    if (auto moved = set_aside(folder, id_files); !moved) {
      return moved;
    }
  } else if (label) {
    return {};
  }
  return replace_file(folder / kLabelFile, encode(Label{kFormatVersion, master_name}));
}

}  // namespace

Result<std::unique_ptr<FileDisk>> FileDisk::open(const Path& folder, const std::string& master_name,
                                                 const DiskEvents& events,
                                                 const std::vector<std::string>& id_files) {
  Result<Fd> lock = lock_folder(folder);
  if (!lock) {
    return lock.error();
  }
  if (const auto checked = identify(folder, master_name, events, id_files); !checked) {
    return checked.error();
  }
  return std::unique_ptr<FileDisk>(new FileDisk(std::move(*lock), folder, events));
}

}  // namespace poolkv::consensus
