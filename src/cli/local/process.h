#pragma once

#include <csignal>

#include "cli/local/cluster.h"

namespace poolkv::local {

enum class Lifetime : uint8_t {
  kDetached,
  kWithCaller,  // Killed when the thread that started it ends.
};

// Runs the node's `argv` as a child in a session of its own, writing to its log, and sets its pid.
Result<> start_node(Node& node, Lifetime lifetime);

// The same, but an owner drops the pool that its keeper holds.
Result<> start_node_afresh(Node& node, Lifetime lifetime);

// An error that quotes the end of the log, if this child has ended. Reaps it.
Result<> check_running(const Node& node);

// The same, but waits for the end, and is an error only if the child failed.
Result<> await_success(const Node& node);

// The processes that run these nodes' `argv`, whoever started them, each as a pidfd. The recorded
// pids would miss a node that was restarted, and may by now belong to something else.
std::vector<Fd> find_processes(const std::vector<Node>& nodes);

// Sets each node's pid to that of the process that runs it now, or to 0.
void refresh_pids(Cluster& cluster);

// Returns once they are gone.
Result<> kill_nodes(const std::vector<Node>& nodes, int signal = SIGKILL);

}  // namespace poolkv::local
