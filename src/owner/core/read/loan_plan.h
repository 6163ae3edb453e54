#pragma once

#include "owner/core/peers/fleet.h"
#include "owner/core/read/recent_keys.h"

namespace poolkv::owner {

// A value that a read could take directly.
struct DirectItem {
  enum class Fate : uint8_t {
    kNoLink,  // It has to come through the pool.
    kLater,   // The loan was full.
    kLent,
  };

  uint16_t position = 0;
  Whereabouts where;
  Fate fate{};
};

struct PlannedLink {
  Incarnation holder{};
  transfer::SpareLink spare;             // With its pieces. It may have got none.
  std::vector<const DirectItem*> items;  // For each piece.
  uint64_t bytes = 0;
  Duration others_delay{};    // How much longer its values' other holders would take.
  uint8_t place_on_card = 0;  // Among the loan's links that arrive by the same card.
};

// Chooses a holder for each item by when it would finish, sets links aside, and deals the bytes out
// evenly, so that the items arrive roughly in order. `attempt` counts from zero.
std::vector<PlannedLink> plan_loan(transfer::Transport& transport, const Fleet& fleet,
                                   Incarnation self, size_t attempt, size_t most_links,
                                   std::span<DirectItem> items);

}  // namespace poolkv::owner
