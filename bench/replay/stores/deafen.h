// Partitions on one machine, without root, a firewall or the nodes' help: a packet filter on each
// TCP socket of a process drops what comes from certain addresses. Accepted sockets inherit it.
#pragma once

#include <poolkv/result.h>
#include <sys/types.h>

#include <string>
#include <vector>

namespace poolkv::bench {

// `senders` are IPv4 addresses, each with any port. They replace those of an earlier call, so none
// heals. Needs the right to trace the process.
Result<> deafen(pid_t process, const std::vector<std::string>& senders);

}  // namespace poolkv::bench
