#include "master/core/membership/order_checks.h"

#include "base/names.h"

namespace poolkv::master {
namespace {

constexpr size_t kMaxAddressLength = 261;  // A name in the DNS, a colon and a port.

bool is_plain_address(const std::string& address) {
  return !address.empty() && address.size() <= kMaxAddressLength &&
         std::ranges::all_of(address, [](char letter) { return letter > ' ' && letter <= '~'; });
}

}  // namespace

std::string fault_of(const protocol::Order& order) {
  if (order.action == protocol::Action::kFinishUpgrade ||
      order.action == protocol::Action::kReclaimDisks ||
      order.action == protocol::Action::kEraseDisks) {
    return order.name.empty() && order.address.empty() ? "" : "this order names nobody";
  }
  if (order.action > protocol::Action::kSetQuotas) {
    return "there is no such order";
  }
  if (order.action >= protocol::Action::kClearNamespace) {
    return order.address.empty() ? protocol::fault_of_namespace_name(order.name)
                                 : "this order takes no address";
  }
  if (!is_plain_name(order.name)) {
    return "a name must be 1 to " + std::to_string(kMaxNameLength) +
           " letters, digits, '-', '_' or '.'";
  }
  if (order.action == protocol::Action::kAddMaster && !is_plain_address(order.address)) {
    return "an address must be HOST:PORT, in at most " + std::to_string(kMaxAddressLength) +
           " characters and without spaces";
  }
  return order.address.size() <= kMaxAddressLength ? "" : "this order takes no address";
}

}  // namespace poolkv::master
