#pragma once

#include <functional>
#include <future>
#include <optional>

#include "base/clock.h"
#include "net/io/address.h"

namespace poolkv::net {

// What a "HOST:PORT" stands for now. A name may move to another address, as a pod's does.
class FollowedName {
 public:
  // Every node of a fleet dials a master that is down, and all ask the same name servers.
  static constexpr Duration kLookupInterval = 1s;

  using Answer = Result<std::vector<Address>>;
  using Resolver = std::function<Answer(std::string_view)>;

  explicit FollowedName(std::string name, Resolver resolver = resolve_addresses);

  // The name server's last answer, which outlasts an outage of that server; nothing before its
  // first. Asks again if that answer is old, but never waits.
  std::optional<Answer> addresses(Time now);

 private:
  void start_lookup();

  const std::string name_;
  const Resolver resolver_;
  std::optional<Answer> answer_;
  Time next_lookup_ = Time::min();
  std::future<Answer> lookup_;
};

}  // namespace poolkv::net
