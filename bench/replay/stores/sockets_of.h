#pragma once

#include <poolkv/result.h>
#include <sys/types.h>

#include <functional>

namespace poolkv::bench {

// Visits a copy of each TCP socket of a node or server, up to the first error. Needs the right to
// trace the process.
Result<> for_each_tcp_socket(pid_t process, const std::function<Result<>(int socket)>& visit);

}  // namespace poolkv::bench
