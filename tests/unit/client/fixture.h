#pragma once

#include <gmock/gmock.h>

#include "unit/client/harness.h"
#include "unit/client/lone_owner.h"

namespace poolkv::test {

// With the defaults, the pool has 96 slots and a worker's budget is 32 of them.
inline constexpr size_t kBlock = 256 * kKiB;
inline constexpr size_t kBlocksInBudget = 32;

class WithOwner : public testing::Test {
 protected:
  TemporaryFolder folder_;
  const std::string socket_ = folder_ / "owner.sock";
  std::optional<LoneOwner> owner_{socket_};
  Client client_ = *Client::connect(socket_, kPatience);
  const Bytes value_ = pattern(1000, 1);
};

MATCHER(IsOk, "") {
  *result_listener << (arg ? "" : arg.error().message);
  return arg.ok();
}

MATCHER_P2(FailsWith, code, words, "") {
  *result_listener << (arg ? "it succeeded" : arg.error().message);
  return code_of(arg) == code && arg.error().message.find(words) != std::string::npos;
}

}  // namespace poolkv::test
