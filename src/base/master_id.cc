#include "base/master_id.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/sabotage.h"

namespace poolkv {
namespace {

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

}  // namespace poolkv
