// What is committed is applied again at every restart, so no order gets into a log unchecked.
#pragma once

#include "protocol/admin.h"

namespace poolkv::master {

// What is wrong with its form. Empty if nothing is.
std::string fault_of(const protocol::Order& order);

}  // namespace poolkv::master
