// Numbers as people write them.
#pragma once

#include <poolkv/result.h>

#include <optional>
#include <string>
#include <string_view>

#include "base/clock.h"

namespace poolkv::service {

std::optional<uint64_t> parse_number(std::string_view text);
Result<uint64_t> parse_size(std::string_view text);      // "4096", "256MiB", "1.5GiB", "64GB"
Result<Duration> parse_duration(std::string_view text);  // "500ms", "2.5s", "10m"; bare, seconds

// Rounded, for reading.
std::string format_size(uint64_t bytes);
std::string format_duration(Duration span);

}  // namespace poolkv::service
