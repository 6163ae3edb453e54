#include "master/daemon/fence_note.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include "consensus/storage/record_file.h"
#include "service/flags.h"

namespace poolkv::master {
namespace {

constexpr const char* kFileName = "fenced";

}  // namespace

void end_without_name(consensus::NameLoss loss, const std::filesystem::path& data_dir) {
  spdlog::error(loss == consensus::NameLoss::kSuperseded
                    ? "fenced: another process has taken over this master's name, so this one ends"
                    : "another process is running under this master's name, so this one ends; stop "
                      "that first if this is to replace it");
  if (!consensus::list_numbered(data_dir, "snapshot-").empty()) {
    if (const Result<> noted = consensus::replace_file(data_dir / kFileName, {}); !noted) {
      spdlog::error(noted.error().message);
    }
  }
  _exit(service::kExitFenced);
}

void end_if_fenced(const std::filesystem::path& data_dir) {
  std::error_code seen_by_the_disk;
  if (exists(data_dir / kFileName, seen_by_the_disk)) {
    spdlog::error(
        "fenced: another host has replaced this one; if this one is to be the master again, stop "
        "the other and remove {}",
        (data_dir / kFileName).string());
    _exit(service::kExitFenced);
  }
}

}  // namespace poolkv::master
