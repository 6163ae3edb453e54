#include "master/daemon/format.h"

#include "consensus/entry.h"
#include "consensus/files/file_disk.h"
#include "consensus/format.h"
#include "master/core/founding.h"
#include "master/daemon/origin.h"

namespace poolkv::master {
namespace {

Error invalid(std::string message) {
  return {ErrorCode::kInvalidArgument, std::move(message)};
}

Result<> write_disk(const Options& options, const Origin& origin,
                    const std::vector<FoundingGroup>& groups) {
  std::mutex mutex;
  std::optional<Error> trouble;
  const auto on_trouble = [&](const Error& error) {
    const std::lock_guard lock(mutex);
    trouble = error;
  };
  auto disk = consensus::FileDisk::open(options.data_dir, options.daemon.name, {[] {}, on_trouble});
  if (!disk) {
    return disk.error();
  }
  if (!(*disk)->groups_with_snapshots().empty() ||
      (*disk)->read_log([](consensus::Position, ByteSpan) {}) > 0) {
    return invalid(options.data_dir +
                   " is formatted already; start without --format, or give an empty folder");
  }
  if (auto written = write_origin(options.data_dir, origin); !written) {
    return written;
  }
  const MasterId self = master_id(options.daemon.name);
  for (const auto& [group, placement, first_entry] : groups) {
    if (consensus::contains(placement.voters, self) ||
        consensus::contains(placement.observers, self)) {
      consensus::found_group(**disk, group, placement, first_entry);
    }
  }
  disk->reset();
  return trouble ? Result<>(*trouble) : Result<>();
}

}  // namespace

Result<> format_disk(const Options& options) {
  const auto masters = listed_masters(options);
  if (!masters) {
    return masters.error();
  }
  if (std::ranges::count(*masters, options.daemon.name, &protocol::MasterInfo::name) == 0) {
    return invalid("--masters must include this master, '" + options.daemon.name +
                   "'; one that joins a running fleet starts on an empty disk, without --format");
  }
  if (options.max_value_bytes == 0 || options.max_value_bytes > kGiB) {
    return invalid("--max-value must be from 1 byte to 1GiB");
  }
  protocol::Settings settings = options.settings;
  settings.max_value_bytes = static_cast<uint32_t>(options.max_value_bytes);
  return write_disk(options, draw_origin(settings, *masters, options.daemon.name),
                    founding_groups(settings, *masters));
}

}  // namespace poolkv::master
