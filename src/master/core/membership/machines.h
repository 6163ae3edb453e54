// Which owners are on one machine, where no operator has said so.
//
// An owner without --machine gives its host name, which each container has its own of. It also
// gives an id of the running kernel, which they share, but which changes at every boot. So the
// kernel decides who is on one machine, and the machine goes by the name of one of its owners.
// Everybody else reads only `identity.machine`. See journal/machines-by-kernel.md.
#pragma once

#include <span>

#include "protocol/fleet.h"

namespace poolkv::master {

// An heir has its predecessor's pool or disk, and so is on that machine, whichever of the machine's
// owners is back first after a boot.
void inherit_machine(const protocol::OwnerIdentity& predecessor, protocol::Member& successor);

// Gives one name to all members on that kernel whose machines no operator has named. It is that of
// the oldest member there that has --machine, or else of the oldest.
void group_by_kernel(uint64_t kernel, std::span<protocol::Member> members, LogIndex version);

}  // namespace poolkv::master
