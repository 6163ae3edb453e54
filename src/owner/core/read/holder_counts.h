#pragma once

#include "owner/core/peers/fleet.h"

namespace poolkv::owner {

// The answer to a LocatePrefix, from the holders of each block of the prefix. It counts only
// owners that can serve, and stops with kNextRound before their names would overfill a mailbox.
protocol::PrefixLocated count_holders(const Fleet& fleet, std::span<const protocol::Holders> prefix,
                                      protocol::ReadStatus end);

}  // namespace poolkv::owner
