#include "base/master_id.h"

#include <algorithm>
#include <array>
#include <charconv>

#include "base/checksum.h"
#include "base/sabotage.h"

namespace poolkv {
namespace {

constexpr std::string_view kLabelPrefix = "disk:";

constexpr uint32_t kVacant = 0;
constexpr uint32_t kFounder = 1;

// Raft and its binding keep the lowest and the highest ids for themselves.
MasterId id_of(std::string_view name, uint32_t disk) {
  const uint64_t high = std::clamp<uint32_t>(crc32c(as_bytes(name)), 1, UINT32_MAX - 1);
  return MasterId{high << 32 | disk};
}

}  // namespace

MasterId founder_id(std::string_view name) {
  return id_of(name, kFounder);
}

MasterId vacant_id(std::string_view name) {
  return id_of(name, kVacant);
}

MasterId new_disk_id(std::string_view name, uint64_t random) {
  const uint32_t disk = std::max(static_cast<uint32_t>(random), kFounder + 1);
  return id_of(name, enforced(Safeguard::kNewDiskNewId) ? disk : kFounder);
}

std::string label_of(MasterId disk) {
  std::array<char, 16> digits{};
  char* const end = std::to_chars(digits.begin(), digits.end(), raw(disk), 16).ptr;
  return std::string(kLabelPrefix).append(digits.begin(), end);
}

MasterId id_called(std::string_view name_or_label) {
  uint64_t number = 0;
  if (name_or_label.starts_with(kLabelPrefix)) {
    std::from_chars(name_or_label.begin() + kLabelPrefix.size(), name_or_label.end(), number, 16);
  }
  return label_of(MasterId{number}) == name_or_label ? MasterId{number} : vacant_id(name_or_label);
}

}  // namespace poolkv
