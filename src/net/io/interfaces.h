// This machine's network interfaces, as far as a process without privileges can see them.
#pragma once

#include <optional>
#include <vector>

#include "net/io/address.h"

namespace poolkv::net {

// One address of one interface.
struct Interface {
  std::string name;
  Address address;
  Address mask;

  bool is_on_subnet(const Address& other) const;
};

// Without IPv6's link-local addresses, which mean nothing to another machine.
std::vector<Interface> list_interfaces();
// The one that has this host address. Loopback has its whole subnet. The port is `address`'s.
std::optional<Interface> interface_with(const Address& address, const std::vector<Interface>& all);

bool interface_exists(const std::string& name);
// False if it is gone, switched off or unplugged. True if that cannot be found out.
bool has_carrier(const std::string& name);

// Whether the interface answers ARP only for its own addresses, and asks only in their name. By
// default Linux does both for any address of the machine.
bool keeps_to_own_addresses(const std::string& name);

}  // namespace poolkv::net
