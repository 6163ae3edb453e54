// What the status and a master's log say of a roll call.
#pragma once

#include "protocol/recovery.h"

namespace poolkv::admin {

// "a, b, and 9 more", if they are many.
std::string some_of(std::vector<std::string> names);

// Whom it waits for, and what to do. It must wait for somebody.
std::string sentence_for(const protocol::RollCall& call);
// The order that would excuse them, for a shell.
std::string command_for(const protocol::Awaited& awaited);

}  // namespace poolkv::admin
