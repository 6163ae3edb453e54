#pragma once

#include "protocol/fleet.h"
#include "service/daemon.h"

namespace poolkv::master {

struct Options {
  service::DaemonOptions daemon{.listen = "127.0.0.1:7100", .http = "127.0.0.1:9100"};
  std::string data_dir;
  uint64_t log_bytes = 64 * kMiB;
  uint32_t link_threads = 0;  // Zero: as many as the links call for.
  // With fewer owners one master leads all shards, which takes over a third off the masters' cores.
  // Off, since a flood may then move all shards at once, and every owner loses its leases. Set it,
  // to 32 at most, where masters have cores to spare. See journal/one-leader.md.
  uint32_t spread_from = 0;
  // Keeps a rollout from taking away the quorum; there is no gain to measure. Off, since a person's
  // stop should not wait. Turn it on where a controller stops masters, as the chart does. See
  // journal/bugs/434-a-rollout-takes-the-quorum.md.
  bool stay_while_needed = false;
  Duration hang_timeout = 1min;

  // Founds a fleet, which nothing else does; there is no gain to measure. Off, since masters that
  // had lost their disks would found an empty fleet unasked. Give it once to each founder, before
  // its first start. See journal/origins.md and journal/installing.md.
  bool format = false;
  protocol::Settings settings;
  uint64_t max_value_bytes = settings.max_value_bytes;
  struct {
    bool replicas = false;
    bool shards = false;
    bool shard_replicas = false;
    bool accepts_loss = false;
    bool max_value = false;
  } is_given;
};

void add_flags(service::Flags& flags, Options& options);

// Only a format heeds those flags. Whoever gives others later would believe in copies that nobody
// makes.
Result<> check_settings(const Options& options, const protocol::Settings& of_fleet);

// With the ids that they would have as founders.
Result<std::vector<protocol::MasterInfo>> listed_masters(const Options& options);

}  // namespace poolkv::master
