#include "owner/core/read/holder_counts.h"

#include <absl/container/flat_hash_map.h>

namespace poolkv::owner {

protocol::PrefixLocated count_holders(MemberFinder find, std::span<const protocol::Holders> prefix,
                                      protocol::ReadStatus end) {
  constexpr size_t kBytesBesideAName = 8;
  protocol::PrefixLocated located{.end = end};
  absl::flat_hash_map<Incarnation, size_t> places;
  size_t bytes = 0;
  for (const protocol::Holders& holders : prefix) {
    if (bytes > protocol::kEnoughBytesOfHolders) {
      located.end = protocol::ReadStatus::kNextRound;
      break;
    }
    ++located.length;
    for (const Incarnation holder : protocol::named(holders)) {
      if (const auto place = places.find(holder); place != places.end()) {
        ++located.holders[place->second].blocks;
      } else if (const protocol::Member* member = find(holder);
                 member != nullptr && member->state != protocol::OwnerState::kSilent) {
        places[holder] = located.holders.size();
        located.holders.push_back({member->identity.name, 1});
        bytes += located.holders.back().owner.size() + kBytesBesideAName;
      }
    }
  }
  return located;
}

}  // namespace poolkv::owner
