#include "client/errors.h"

namespace poolkv::client {
namespace {

using std::to_string;

Error refused(std::string why) {
  return {ErrorCode::kRefused, std::move(why)};
}

std::string over_budget(const char* held, const Limits& limits) {
  return "over budget: a worker may hold " + to_string(limits.budget_bytes) + " bytes in " + held +
         ", a third of its owner's pool; release some, or use a larger --pool";
}

}  // namespace

Result<> check_key(Key key) {
  if (!is_valid_key(key)) {
    return Error{ErrorCode::kInvalidArgument, "a key must have 1 to " + to_string(kMaxKeyBytes) +
                                                  " bytes, and this one has " +
                                                  to_string(key.size())};
  }
  return {};
}

Result<> check_keys(Keys keys) {
  for (const Key key : keys) {
    if (Result<> valid = check_key(key); !valid) {
      return valid;
    }
  }
  return {};
}

Result<> check_value_size(size_t size, const Limits& limits) {
  if (size > limits.max_value_bytes) {
    return Error{ErrorCode::kInvalidArgument,
                 "a value may have at most " + to_string(limits.max_value_bytes) +
                     " bytes, and this one has " + to_string(size) +
                     "; split it, or format the masters with a larger --max-value"};
  }
  if (size > limits.budget_bytes) {
    return refused("the pool is too small for a value of " + to_string(size) +
                   " bytes: a worker may fill a third of it, which is " +
                   to_string(limits.budget_bytes) + "; split the value, or use a larger --pool");
  }
  return {};
}

Result<> check_one_for_each_key(Keys keys, size_t count, const char* what) {
  if (keys.size() != count) {
    return Error{ErrorCode::kInvalidArgument, "got " + to_string(keys.size()) + " keys and " +
                                                  to_string(count) + " " + what +
                                                  "; give one for each key"};
  }
  return {};
}

Error read_error(protocol::ReadStatus status, const Limits& limits) {
  using enum protocol::ReadStatus;
  switch (status) {
    case kNoQuorum:
      return {ErrorCode::kRetry,
              "the key's shard did not answer in time, and may have no quorum; try again, and see "
              "`poolkv status`"};
    case kOverloaded:
      return {ErrorCode::kRetry,
              "the masters are overloaded, or this host has more reads waiting than they answer; "
              "try again, and see `poolkv status`"};
    case kPoolFull:
      return {ErrorCode::kRetry,
              "the pool is full of pinned or leased values, and has no room to fetch this one; "
              "release views or delete pinned values"};
    case kOverBudget:
      return {ErrorCode::kRetry, over_budget("views", limits)};
    default:
      return {ErrorCode::kRetry, "no copy of the value could be fetched in time; try again"};
  }
}

Result<> write_result(protocol::WriteOutcome outcome, const Limits& limits) {
  using enum protocol::WriteOutcome;
  switch (outcome) {
    case kApplied:
    case kAlreadyThere:
      return {};
    case kUnknown:
      break;
    case kShardReset:
      return Error{ErrorCode::kOutcomeUnknown,
                   "the key's shard was restarted empty during the write; repeat it"};
    case kPoolFull:
      return refused(
          "the pool is full, and nothing could be evicted in time; release views, delete pinned "
          "values, or use a larger --pool");
    case kOverBudget:
      return refused(over_budget("slots", limits));
    case kTooLarge:
      return refused("the value is too large for this pool; split it, or use a larger --pool");
    case kNoQuorum:
      return refused(
          "no quorum: the key's shard has no leader; try again, and see `poolkv status`");
    case kTooFewMachines:
      return refused(
          "too few machines: each copy needs a live owner on a machine of its own; start more "
          "owners, and see `poolkv status`");
    case kBytesChanged:
      return refused(
          "the value's bytes did not match their checksum when other owners copied them; nothing "
          "may write to a slot once it is committed, so wait for any copy into it to finish first");
    case kNoRoomElsewhere:
      return refused(
          "the other owners' pools are full or out of reach, so the value cannot have all its "
          "copies; try again, and see `poolkv status`");
    case kHolderFenced:
      return refused("an owner that held a copy restarted during the write; try again");
    case kKeyTaken:
    case kOutdated:
    case kUnverified:
      return refused(
          "the key has a value, but not all of its holders could show a good copy in time; try "
          "again once it is repaired (see `poolkv status`), or replace it with a plain put");
    case kNoNamespace:
      return refused("this namespace was removed, and cannot come back: " +
                     protocol::too_many_namespaces());
    case kOverPinQuota:
      return refused(
          "the value would take its namespace over its pin quota; delete pinned values, or raise "
          "the quota with `poolkv namespace set`");
    case kNoRoomForPins:
      return refused(
          "no room for more pins: they may take 80% of the pools without the largest machine, so "
          "that it can stop, and those on owners' disks count too; delete pinned values, or add "
          "owners");
    case kTimedOut:
      return refused("the write timed out before it could be committed; try again");
    case kOverloaded:
      return refused(
          "overloaded: this host or the masters have more writes waiting than they can take in "
          "time; try again later, or with a longer timeout");
  }
  return Error{ErrorCode::kOutcomeUnknown,
               "the write timed out, and may yet take effect; repeat it, or read the key"};
}

Result<> namespace_result(protocol::NamespaceOutcome outcome) {
  using enum protocol::NamespaceOutcome;
  switch (outcome) {
    case kDone:
      return {};
    case kUnknown:
      break;
    case kNoQuorum:
      return Error{
          ErrorCode::kRetry,
          "no quorum: the masters did not answer for the namespace in time; try again, and "
          "see `poolkv status`"};
    case kTooMany:
      return Error{ErrorCode::kInvalidArgument, protocol::too_many_namespaces()};
    case kNotUpgraded:  // No owner says so since format 11.
      break;
  }
  return Error{ErrorCode::kOutcomeUnknown,
               "the clear timed out, and may yet take effect; repeat it, and see `poolkv status`"};
}

Error no_answer_error(ErrorCode code, bool connection_lost) {
  const std::string what = connection_lost ? "the connection to the owner was lost"
                                           : "the owner did not answer within the timeout";
  return {code, what + (code == ErrorCode::kOutcomeUnknown
                            ? ", and the write may yet take effect; repeat it, or read the key"
                            : "; try again")};
}

Error late_copy_error(ErrorCode code) {
  return {code, "the timeout ran out before the value's bytes were in place; try again"};
}

Error as_refusal(Error error) {
  if (error.code == ErrorCode::kRetry) {
    error.code = ErrorCode::kRefused;
  }
  return error;
}

Error damaged_copy_error() {
  return {ErrorCode::kRetry,
          "this host's copy of the value does not match its checksum, and the owner has been told "
          "to drop it; try again"};
}

Error too_many_slots_error() {
  return refused(
      "this process has as many slots open as it can map; commit or abort some, or raise "
      "vm.max_map_count");
}

Error lost_slot_error() {
  return refused("the slot's owner has ended, or its client was closed; reserve it again");
}

Error inherited_error() {
  return {ErrorCode::kInvalidArgument,
          "this client belongs to the parent of this forked process; connect again after the fork"};
}

}  // namespace poolkv::client
