#pragma once

#include <algorithm>

#include "net/io/followed_name.h"

namespace poolkv::net {

// Notices that a "HOST:PORT" has left the host to which a connection was once made by it.
class MovedName {
 public:
  MovedName(std::string name, const Address& connected)
      : name_(std::move(name)), connected_(connected.endpoint()) {}

  std::optional<std::string> new_address(Time now) {
    const std::optional<FollowedName::Answer> found = name_.addresses(now);
    if (found && *found && std::ranges::count(**found, connected_, &Address::endpoint) == 0) {
      new_address_ = (*found)->front().text();
      until_ = now + kRemembered;
    }
    return now < until_ ? std::optional(new_address_) : std::nullopt;
  }

 private:
  // Name servers disagree for a while after a change, and may take turns to answer.
  static constexpr Duration kRemembered = 10s;

  FollowedName name_;
  const Endpoint connected_;
  std::string new_address_;
  Time until_;
};

}  // namespace poolkv::net
