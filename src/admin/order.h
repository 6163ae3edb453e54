#pragma once

#include "admin/session.h"

namespace poolkv::admin {

// Returns once the root group has committed the order, or has said why it will not. It follows
// the root from leader to leader, and the order takes effect once however often it is sent.
Result<> give_order(const Access& access, protocol::Order order, Duration patience);

struct Verdict {
  protocol::OrderResult answer;  // Its version has the order's effect, if that is committed.
  size_t times_sent = 0;
};
// The same, but a refusal is no error here.
Result<Verdict> await_verdict(const Access& access, protocol::Order order, Duration patience);

// The root answers every copy of a committed order alike. Any other refusal is of one copy only.
Result<LogIndex> outcome_of(const protocol::OrderResult& answer, size_t times_sent);

}  // namespace poolkv::admin
