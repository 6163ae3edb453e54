#pragma once

#include <poolkv/client.h>

#include "bench/common/report.h"

namespace poolkv::bench {

// What it costs a worker to use memory that it has never touched: the time to read one byte of each
// page of a MiB, and to reserve and write a MiB, each the first time and once more.
Result<Report> measure_first_touch(const std::string& socket, uint64_t blocks);

}  // namespace poolkv::bench
