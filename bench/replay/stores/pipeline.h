// A pipelining client for Redis, Valkey and memcached, whose replies are all a line and perhaps a
// value. Their usual libraries copy a value up to three times on its way in, which would be held
// against them. This one sends from, and receives into, the caller's own buffers.
#pragma once

#include <poolkv/types.h>

#include <span>
#include <string>

#include "base/bytes.h"
#include "base/clock.h"
#include "net/tls/stream.h"

namespace poolkv::bench {

enum class Verb : uint8_t { kExists, kGet, kPut, kPutIfAbsent, kDelete };

// The text that is sent before and after a request's value, if it has one.
struct Envelope {
  std::string head;
  std::string_view tail;
};

struct Reply {
  enum Kind : uint8_t { kNone, kYes, kNo, kValue, kError };

  Kind kind = kNone;
  size_t size = 0;  // Of the value that follows the line, and ends with a line end of its own.
};

// A server's protocol.
struct Dialect {
  Envelope (*request)(Verb verb, Key key, size_t value_size);
  Reply (*reply)(const std::string& line);
};

struct Call {
  size_t server = 0;
  Envelope envelope;
  ByteSpan value;        // For a put.
  MutableByteSpan room;  // For a get.
  Reply reply;           // Set once all of it has come.
};

// Sends every call and reads every reply, with all servers in parallel. The last goes first, so
// that an LRU evicts a chain from its end and leaves a prefix. After false, the sockets are out of
// step and must be closed.
bool run_pipelined(Dialect dialect, std::span<net::Stream> servers, std::span<Call> calls,
                   Time deadline);

}  // namespace poolkv::bench
