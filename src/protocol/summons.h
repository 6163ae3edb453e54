// Owners dial masters, so one that has missed the move of every master that it knew would never
// find them. A master therefore calls at the data port of an owner that has no link to it, and says
// where it is. That is all: the owner dials there, and believes only what it would from any master.
#pragma once

#include <array>

#include "protocol/fleet.h"

namespace poolkv::protocol {

// It takes the place of an owner's introduction, and like that it is frozen, and of one size.
struct Summons {
  static constexpr uint16_t kMark = 0x4D53;  // No version of the data links has this number.

  uint16_t mark = kMark;
  FleetId fleet{};
  std::array<uint8_t, 264>
      address{};  // Padded with zeros. The longest host name fits, with a port.
};

}  // namespace poolkv::protocol
