#pragma once

#include <spdlog/sinks/sink.h>

#include <memory>

namespace poolkv::service {

// Writes to standard error on a thread of its own, so that a reader or a disk that stalls holds
// nobody up. While they keep up, a line is written before the call returns, and so outlives a
// crash. Otherwise lines are queued, and then dropped and counted.
std::shared_ptr<spdlog::sinks::sink> make_log_sink();
bool has_log_sink();  // Whether this process has made one, as every daemon does.

}  // namespace poolkv::service
