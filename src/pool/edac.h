// What the kernel's EDAC drivers say of this host's memory.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>

namespace poolkv::pool {

inline constexpr const char* kEdacFolder = "/sys/devices/system/edac/mc";

// Empty if modules that correct errors make up all of `memory_bytes`. Otherwise, what is amiss.
std::optional<std::string> lack_of_correction(const std::filesystem::path& folder,
                                              uint64_t memory_bytes);

// Over all memory controllers, since the host started or their counters were reset.
uint64_t uncorrected_errors(const std::filesystem::path& folder);

}  // namespace poolkv::pool
