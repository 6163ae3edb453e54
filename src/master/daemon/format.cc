#include "master/daemon/format.h"

#include <fmt/format.h>

#include "consensus/raft/entry.h"
#include "consensus/recovery/format.h"
#include "consensus/storage/file_disk.h"
#include "consensus/storage/log.h"
#include "master/core/membership/bootstrap.h"
#include "master/daemon/cluster_id.h"

namespace poolkv::master {
namespace {

Error invalid(std::string message) {
  return {ErrorCode::kInvalidArgument, std::move(message)};
}

Result<> write_disk(const Options& options, const ClusterId& cluster_id,
                    const std::vector<BootstrapGroup>& groups) {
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
  // A master that was started too early has logged only which others it met.
  bool has_records = false;
  consensus::Log(**disk).replay([&](consensus::Position, const consensus::LogItem& item) {
    has_records |= std::holds_alternative<consensus::LogRecord>(item);
  });
  if (!(*disk)->groups_with_snapshots().empty() || has_records) {
    return invalid(options.data_dir +
                   " is formatted already; start without --format, or give an empty folder");
  }
  if (Result<> written = write_cluster_id((*disk)->folder(), cluster_id);
      !written || !(written = (*disk)->make_founder(options.daemon.name))) {
    return written;
  }
  const MasterId self = (*disk)->id();
  for (const auto& [group, placement, first_entry] : groups) {
    if (consensus::contains(placement.voters, self) ||
        consensus::contains(placement.observers, self)) {
      consensus::bootstrap_group(**disk, group, placement, first_entry);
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
  if (options.max_value_bytes == 0 || options.max_value_bytes > protocol::kMaxValueBytes) {
    return invalid("--max-value must be from 1 byte to 1GiB");
  }
  protocol::Settings settings = options.settings;
  const size_t voters = protocol::voters_of_a_shard(settings, masters->size());
  if (settings.shard_replicas > 0 && voters > settings.shard_replicas) {
    return invalid(fmt::format(
        "with --shard-replicas {}, a minority of these {} masters could take values with them; "
        "give at least {}, leave it out, or add --accept-loss-by-a-minority",
        settings.shard_replicas, masters->size(), voters));
  }
  settings.max_value_bytes = static_cast<uint32_t>(options.max_value_bytes);
  const std::vector<BootstrapGroup> groups =
      bootstrap_groups(settings, *masters, leaders_for(/*owners=*/0, options.spread_from, {}));
  return write_disk(options, draw_cluster_id(groups, *masters, options.daemon.name), groups);
}

}  // namespace poolkv::master
