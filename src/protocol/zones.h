// A zone is what may fail as one, such as a rack. Writers, leaders and the status all go by this.
#pragma once

#include <map>

#include "base/checksum.h"
#include "protocol/fleet.h"

namespace poolkv::protocol {

// A hash of the name. An owner without a zone shares none with any other.
enum class ZoneId : uint32_t { kNone = 0 };

inline ZoneId zone_of(const OwnerIdentity& owner) {
  return owner.zone->empty() ? ZoneId::kNone : ZoneId{std::max(crc32c(as_bytes(*owner.zone)), 1U)};
}

// Beyond this share of the live pools, the rest of the fleet is too small for a copy of every
// value: that would cost over half of the room, and more than double those owners' traffic.
inline constexpr Percent kLargestZone = 75;

// The zone, if any, that is larger than that. Copies may share it.
ZoneId oversized_zone(auto&& members) {
  std::map<ZoneId, uint64_t> bytes;
  uint64_t all_bytes = 0;
  for (const Member& member : members) {
    if (takes_copies(member)) {
      bytes[zone_of(member.identity)] += member.identity.pool_bytes;
      all_bytes += member.identity.pool_bytes;
    }
  }
  const auto found = std::ranges::find_if(
      bytes, [&](const auto& zone) { return zone.second * kAll > all_bytes * kLargestZone; });
  return found != bytes.end() ? found->first : ZoneId::kNone;
}

// Whether two copies of a value, in these zones, should be moved apart.
constexpr bool clash(ZoneId one, ZoneId other, ZoneId oversized) {
  return one == other && one != ZoneId::kNone && one != oversized;
}

}  // namespace poolkv::protocol
