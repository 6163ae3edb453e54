#pragma once

#include "cli/local/ports.h"
#include "cli/local/process.h"

namespace poolkv::local {

struct LaunchOptions {
  std::string dir;
  unsigned masters = 3;
  unsigned owners = 4;
  unsigned zones = 0;                          // Masters and owners take them in turn.
  std::vector<uint64_t> pools = {256 * kMiB};  // The owners take these sizes in turn.
  uint64_t disk_bytes = 0;                     // Of each drive. Zero for no disks.
  unsigned drives = 1;                         // Of each owner's disk.
  protocol::Settings settings;
  bool tls = true;
  bool keepers = true;
  std::vector<std::string> master_flags;
  std::vector<std::string> owner_flags;
  std::string programs;  // The folder with the daemons. By default, that of this program.
  Lifetime lifetime = Lifetime::kWithCaller;
  Duration patience = 120s;
};

// Chooses every node's ports, paths and command line. `options.dir` must be absolute.
Cluster plan_cluster(const LaunchOptions& options, PortPicker& ports);

// Where `plan_cluster` puts the disk of the owner with that number.
std::string owners_disk(const std::string& dir, size_t number);

// A master's command for formatting its disk. Its own `argv` never does that.
Node plan_format(const Node& master, const protocol::Settings& settings);

}  // namespace poolkv::local
