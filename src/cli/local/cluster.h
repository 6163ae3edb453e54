// A cluster on this machine, with each owner standing for a machine of its own. Its folder holds
// cluster.json, the logs, the disks and the credentials.
#pragma once

#include <sys/types.h>

#include "admin/session.h"

namespace poolkv::local {

struct Node {
  std::string name;
  pid_t pid = 0;
  std::vector<std::string> argv;  // Running it again restarts the node.
  std::string address;
  std::string http;
  std::string log;
  std::string data_dir;  // A master's, or an owner's disk.
  std::string socket;    // An owner's, or a keeper's.
};

struct Cluster {
  std::string dir;
  std::string credentials;  // The operator's folder. Empty without TLS.
  std::vector<Node> masters;
  std::vector<Node> owners;
  std::vector<Node> keepers;  // One for each owner, or none.

  std::vector<Node> nodes() const;  // Without the keepers.
  Result<admin::Access> access() const;
};

Result<Cluster> read_cluster(const std::string& dir);
Result<> write_cluster(const Cluster& cluster);

}  // namespace poolkv::local
