#include "pool/edac.h"

#include <algorithm>
#include <array>
#include <fstream>
#include <vector>

#include "base/bytes.h"

namespace poolkv::pool {
namespace {

using Path = std::filesystem::path;

// "EC" and "PARITY" only detect errors.
constexpr std::array<std::string_view, 5> kCorrectingModes = {"SECDED", "S2ECD2ED", "S4ECD4ED",
                                                              "S8ECD8ED", "S16ECD16ED"};

std::vector<Path> folders_with(const Path& parent, const char* file) {
  std::vector<Path> folders;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(parent, error), end; entry != end;
       entry.increment(error)) {
    if (exists(entry->path() / file, error)) {
      folders.push_back(entry->path());
    }
  }
  return folders;
}

template <class T>
T attribute(const Path& file) {
  T value{};
  std::ifstream(file) >> value;
  return value;
}

}  // namespace

std::optional<std::string> lack_of_correction(const Path& folder, uint64_t memory_bytes) {
  uint64_t corrected_bytes = 0;
  for (const Path& controller : folders_with(folder, "ue_count")) {
    for (const Path& dimm : folders_with(controller, "dimm_edac_mode")) {
      const auto mode = attribute<std::string>(dimm / "dimm_edac_mode");
      const uint64_t bytes = attribute<uint64_t>(dimm / "size") * kMiB;
      if (bytes > 0 && std::ranges::count(kCorrectingModes, mode) == 0) {
        return dimm.string() + " is not known to correct errors (its mode is '" + mode + "')";
      }
      corrected_bytes += bytes;
    }
  }
  if (corrected_bytes < memory_bytes) {
    return folder.string() + " shows error correction for " +
           std::to_string(corrected_bytes / kMiB) + " of this host's " +
           std::to_string(memory_bytes / kMiB) + " MiB";
  }
  return std::nullopt;
}

uint64_t uncorrected_errors(const Path& folder) {
  uint64_t errors = 0;
  for (const Path& controller : folders_with(folder, "ue_count")) {
    errors += attribute<uint64_t>(controller / "ue_count");
  }
  return errors;
}

}  // namespace poolkv::pool
