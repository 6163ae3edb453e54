// Which owners are on one machine, where no operator has said so.
//
// An owner without --machine gives its host name, which each container has its own of. It also
// gives an id of the running kernel, which they share, but which changes at every boot. So the
// kernel decides who is on one machine, and the machine goes by the name of one of its owners.
// Everybody else reads only `identity.machine`. See journal/machines-by-kernel.md.
#pragma once

#include <optional>
#include <span>

#include "protocol/fleet.h"

namespace poolkv::master {

// Where the log has an heir's registration alone, that takes its predecessor's machine.
void inherit_machine(const protocol::OwnerIdentity& predecessor, protocol::Member& successor);

// But a disk may have moved, or its host may have got another name. So the leader proposes this
// just before such a registration. It calls the predecessor's machine named, which no heir takes.
std::optional<protocol::Register> keep_machine_from(const protocol::Register& successor,
                                                    const protocol::Member& predecessor);

// Gives one name to all members on that kernel whose machines no operator has named. It is that of
// the oldest member there that has --machine, or else of the oldest.
void group_by_kernel(uint64_t kernel, std::span<protocol::Member> members, LogIndex version);

}  // namespace poolkv::master
