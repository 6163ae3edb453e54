// Plain TCP to the servers that the benchmark starts.
#pragma once

#include <optional>

#include "base/system.h"
#include "bench/common/process.h"

namespace poolkv::bench {

// Below the ports that the kernel gives to outgoing connections, so that none of those takes it.
uint16_t free_port();

// A blocking socket.
Result<Fd> connect_to(uint16_t port);

// Starts a server with its output in `log_path`, and waits until it listens.
Result<Child> start_server(const std::vector<std::string>& argv, uint16_t port,
                           const std::string& log_path);

// Sends `request`, reads until the server closes, and gives the number that follows `label`.
std::optional<double> ask_number(uint16_t port, std::string_view request, std::string_view label);

}  // namespace poolkv::bench
