#include "net/io/interfaces.h"

#include <ifaddrs.h>
#include <net/if.h>
#include <netinet/in.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <cstring>
#include <fstream>

#include "base/system.h"

namespace poolkv::net {
namespace {

Address copy_of(const sockaddr* raw) {
  Address address;
  address.size = raw->sa_family == AF_INET ? sizeof(sockaddr_in) : sizeof(sockaddr_in6);
  std::memcpy(&address.storage, raw, address.size);
  return address;
}

bool is_routable(const sockaddr* raw) {
  return raw->sa_family == AF_INET ||
         (raw->sa_family == AF_INET6 &&
          !IN6_IS_ADDR_LINKLOCAL(&reinterpret_cast<const sockaddr_in6*>(raw)->sin6_addr));
}

// The kernel goes by the greater of the interface's own value and that for all.
int ipv4_setting(const std::string& interface, const char* name) {
  int greatest = 0;
  for (const std::string& scope : {std::string("all"), interface}) {
    int value = 0;
    std::ifstream("/proc/sys/net/ipv4/conf/" + scope + "/" + name) >> value;
    greatest = std::max(greatest, value);
  }
  return greatest;
}

}  // namespace

bool Interface::is_on_subnet(const Address& other) const {
  const auto ours = address.endpoint().host;
  const auto theirs = other.endpoint().host;
  const auto bits = mask.endpoint().host;
  for (size_t at = 0; at < bits.size(); ++at) {
    if (((ours[at] ^ theirs[at]) & bits[at]) != 0) {
      return false;
    }
  }
  return address.storage.ss_family == other.storage.ss_family;
}

std::vector<Interface> list_interfaces() {
  std::vector<Interface> all;
  ifaddrs* first = nullptr;
  if (getifaddrs(&first) != 0) {
    return all;
  }
  for (const ifaddrs* one = first; one != nullptr; one = one->ifa_next) {
    if (one->ifa_addr != nullptr && one->ifa_netmask != nullptr && is_routable(one->ifa_addr)) {
      const std::string label = one->ifa_name;  // An alias is "eth0:1".
      all.push_back(
          {label.substr(0, label.find(':')), copy_of(one->ifa_addr), copy_of(one->ifa_netmask)});
    }
  }
  freeifaddrs(first);
  return all;
}

std::optional<Interface> interface_with(const Address& address, const std::vector<Interface>& all) {
  const auto found = std::ranges::find_if(all, [&](const Interface& one) {
    return one.address.endpoint().host == address.endpoint().host ||
           (one.address.is_loopback() && one.is_on_subnet(address));
  });
  return found != all.end() ? std::optional(Interface{found->name, address, found->mask})
                            : std::nullopt;
}

bool interface_exists(const std::string& name) {
  return name.size() < IFNAMSIZ && if_nametoindex(name.c_str()) != 0;
}

bool has_carrier(const std::string& name) {
  const Fd asker(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  ifreq request{};
  name.copy(request.ifr_name, IFNAMSIZ - 1);
  if (ioctl(asker.get(), SIOCGIFFLAGS, &request) != 0) {
    return errno != ENODEV;
  }
  return (request.ifr_flags & IFF_RUNNING) != 0;
}

bool keeps_to_own_addresses(const std::string& name) {
  const int ignore = ipv4_setting(name, "arp_ignore");
  return ipv4_setting(name, "arp_filter") != 0 ||
         ((ignore == 1 || ignore == 2) && ipv4_setting(name, "arp_announce") == 2);
}

}  // namespace poolkv::net
