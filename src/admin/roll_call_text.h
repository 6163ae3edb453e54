// What the status and a master's log say of a roll call.
#pragma once

#include "base/names.h"
#include "protocol/recovery.h"

namespace poolkv::admin {

// Whom it waits for, and what to do. It must wait for somebody.
std::string sentence_for(const protocol::RollCall& call);
// The order that would excuse them, for a shell.
std::string command_for(const protocol::Awaited& awaited);

}  // namespace poolkv::admin
