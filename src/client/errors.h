// The client's words for all that can go wrong.
#pragma once

#include <poolkv/types.h>

#include "protocol/worker.h"

namespace poolkv::client {

constexpr bool is_valid_key(Key key) {
  return !key.empty() && key.size() <= kMaxKeyBytes;
}

Result<> check_key(Key key);
Result<> check_keys(Keys keys);
Result<> check_value_size(size_t size, const Limits& limits);
Result<> check_one_for_each_key(Keys keys, size_t count, const char* what);

// For a status that means "retry".
Error read_error(protocol::ReadStatus status, const Limits& limits);
Result<> write_result(protocol::WriteOutcome outcome, const Limits& limits);
Result<> namespace_result(protocol::NamespaceOutcome outcome);

// `code` says what a silent owner means for this call: retry, refused or unknown.
Error no_answer_error(ErrorCode code, bool connection_lost);
Error late_copy_error(ErrorCode code);
// The same error for a write that has not begun.
Error as_refusal(Error error);
Error damaged_copy_error();
Error too_many_slots_error();
Error lost_slot_error();
Error inherited_error();

}  // namespace poolkv::client
