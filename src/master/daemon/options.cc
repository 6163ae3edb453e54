#include "master/daemon/options.h"

#include <fmt/format.h>

#include "base/master_id.h"
#include "protocol/value.h"

namespace poolkv::master {

void add_flags(service::Flags& flags, Options& options) {
  service::add_daemon_flags(flags, options.daemon);
  flags.add_folder("--data-dir", options.data_dir, "the folder for its log and snapshots")
      .required();
  flags.add("--link-threads", options.link_threads,
            "threads that share the owners' links; by default, one for each 160 owners, up to "
            "three quarters of the cores",
            0, 64);
  flags
      .add("--spread-from", options.spread_from,
           "with this many owners the masters share the lead of the shards; with fewer, one "
           "leads them all, which is faster but less steady. Give every master the same")
      .or_from("POOLKV_SPREAD_FROM");
  flags.add("--hang-timeout", options.hang_timeout,
            "end once the main thread has hung for so long; 0 for never");
  flags.add("--stay-while-needed", options.stay_while_needed,
            "put a stop off while the fleet would stop with it, unless all masters are stopping");
  flags.add_size("--log-size", options.log_bytes,
                 "keep the log to about this size, or half that of the snapshots if that is more");

  protocol::Settings& settings = options.settings;
  flags.add("--format", options.format,
            "found a new fleet on this empty disk, and exit; do so once on each of --masters");
  flags
      .add("--replicas", settings.replicas, "with --format: copies of each value", 1,
           protocol::kMaxReplicas)
      .note_if_given(options.is_given.replicas);
  flags
      .add("--shards", settings.shards, "with --format: Raft groups that share the keys", 1,
           protocol::kMaxShards)
      .note_if_given(options.is_given.shards);
  flags
      .add("--shard-replicas", settings.shard_replicas,
           "with --format: masters in each shard; 0 for five, or for as many as outlive any "
           "minority",
           0, 9)
      .note_if_given(options.is_given.shard_replicas);
  flags
      .add("--accept-loss-by-a-minority", settings.accepts_loss_by_a_minority,
           "with --format: keep to --shard-replicas in a fleet of any size, though a minority of "
           "its masters may then take values with them")
      .note_if_given(options.is_given.accepts_loss);
  flags.add_size("--max-value", options.max_value_bytes, "with --format: the largest value")
      .note_if_given(options.is_given.max_value);
}

Result<> check_settings(const Options& options, const protocol::Settings& of_fleet) {
  Result<> result;
  const auto check = [&](std::string_view flag, bool is_given, auto given, auto fixed) {
    if (is_given && given != fixed) {
      result = Error{ErrorCode::kInvalidArgument,
                     fmt::format("{} is {}, but this fleet was formatted with {}, and only a new "
                                 "fleet can have another; give that, or leave it out",
                                 flag, given, fixed)};
    }
  };
  const protocol::Settings& own = options.settings;
  const auto& is_given = options.is_given;
  check("--replicas", is_given.replicas, own.replicas, of_fleet.replicas);
  check("--shards", is_given.shards, own.shards, of_fleet.shards);
  check("--shard-replicas", is_given.shard_replicas, own.shard_replicas, of_fleet.shard_replicas);
  check("--accept-loss-by-a-minority", is_given.accepts_loss, own.accepts_loss_by_a_minority,
        of_fleet.accepts_loss_by_a_minority);
  check("--max-value", is_given.max_value, options.max_value_bytes, of_fleet.max_value_bytes);
  return result;
}

Result<std::vector<protocol::MasterInfo>> listed_masters(const Options& options) {
  const auto listed = service::parse_masters(options.daemon.masters);
  if (!listed) {
    return listed.error();
  }
  std::vector<protocol::MasterInfo> masters;
  for (const auto& [name, address] : *listed) {
    const MasterId id = founder_id(name);
    if (name.empty() || std::ranges::count(masters, id, &protocol::MasterInfo::id) > 0) {
      return Error{ErrorCode::kInvalidArgument,
                   "--masters: give " + address + " a name of its own, as NAME=HOST:PORT"};
    }
    masters.push_back({.id = id, .name = name, .address = address});
  }
  return masters;
}

}  // namespace poolkv::master
