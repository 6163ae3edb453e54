#pragma once

#include "admin/session.h"

namespace poolkv::admin {

// Returns once the root group has committed the order, or has said why it will not. It follows
// the root from leader to leader, and the order takes effect once however often it is sent.
Result<> give_order(const Access& access, protocol::Order order, Duration patience);

}  // namespace poolkv::admin
