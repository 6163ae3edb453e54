// A pipelining Redis client. hiredis copies a value three times on its way in, which would be held
// against Redis. This one sends from, and receives into, the caller's own buffers.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/clock.h"
#include "base/system.h"

namespace poolkv::bench {

struct RedisCall {
  size_t server = 0;
  std::vector<std::string_view> words;
  MutableByteSpan room;  // For a reply that is a string.

  // The reply's first character: '+', '-', ':' or '$'. Zero while there is none.
  char type = 0;
  int64_t number = 0;  // An integer's value or a string's size, which is -1 for nil.
};

// Sends every call and reads every reply, with all servers in parallel. After false, the sockets
// are out of step and must be closed.
bool call_redis(std::span<const Fd> servers, std::span<RedisCall> calls, Time deadline);

}  // namespace poolkv::bench
