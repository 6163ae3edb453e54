#pragma once

#include <absl/functional/function_ref.h>

#include "protocol/fleet.h"
#include "protocol/worker.h"

namespace poolkv::owner {

// Gives null for an owner that is fenced.
using MemberFinder = absl::FunctionRef<const protocol::Member*(Incarnation)>;

// The answer to a LocatePrefix, from the holders of each block of the prefix. It counts only
// owners that can serve, and stops with kNextRound before their names would overfill a mailbox.
protocol::PrefixLocated count_holders(MemberFinder find, std::span<const protocol::Holders> prefix,
                                      protocol::ReadStatus end);

}  // namespace poolkv::owner
