#pragma once

#include <poolkv/result.h>

#include <iosfwd>
#include <string>

#include "base/bytes.h"
#include "bench/workload/trace.h"

namespace poolkv::bench {

// What stands in for the fields that a trace leaves out. Mooncake's format has no sizes or hosts.
struct TraceDefaults {
  uint32_t block_size = kMiB;
  Layout layout;  // Requests are spread over it at random.
  uint64_t seed = 1;
};

// Reads JSON lines in either format of bench/README.md. The trace's time starts at its first
// line.
Result<Trace> parse_trace(std::istream& lines, const TraceDefaults& defaults);
Result<Trace> read_trace(const std::string& path, const TraceDefaults& defaults);

// A fault in words: "SECONDS WHAT ROLE [HOST [WORKER]]", such as "10 kill owner 2".
Result<Fault> parse_fault(const std::string& words);

}  // namespace poolkv::bench
