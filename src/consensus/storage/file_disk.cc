#include "consensus/storage/file_disk.h"

#include <fcntl.h>
#include <sys/file.h>

#include "base/codec.h"

namespace poolkv::consensus {
namespace {

// Raise it with every change to what is on disk: records, log entries or snapshots.
constexpr uint32_t kFormatVersion = 2;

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

Result<> check_label(const Path& folder, const std::string& master_name) {
  RecordReader reader(folder / "label");
  const auto record = reader.next(0);
  const auto label = record ? decode<Label>(*record) : std::nullopt;
  if (!label) {
    return replace_file(folder / "label", encode(Label{kFormatVersion, master_name}));
  }
  if (label->version != kFormatVersion) {
    return invalid(folder.string() + " has format " + std::to_string(label->version) +
                   ", and this program reads only format " + std::to_string(kFormatVersion) +
                   "; run the version that wrote it");
  }
  if (label->master_name != master_name) {
    return invalid(folder.string() + " belongs to the master '" + label->master_name +
                   "'; give this one a data folder of its own");
  }
  return {};
}

}  // namespace

Result<std::unique_ptr<FileDisk>> FileDisk::open(const Path& folder, const std::string& master_name,
                                                 DiskEvents events) {
  Result<Fd> lock = lock_folder(folder);
  if (!lock) {
    return lock.error();
  }
  if (const auto checked = check_label(folder, master_name); !checked) {
    return checked.error();
  }
  return std::unique_ptr<FileDisk>(new FileDisk(std::move(*lock), folder, events));
}

}  // namespace poolkv::consensus
