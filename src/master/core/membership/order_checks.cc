#include "master/core/membership/order_checks.h"

#include <ranges>
#include <set>

#include "base/codec.h"
#include "base/master_id.h"
#include "base/names.h"

namespace poolkv::master {
namespace {

using protocol::MasterInfo;
using protocol::Reset;

constexpr size_t kMaxAddressLength = 261;  // A name in the DNS, a colon and a port.

// Numbers that were near their end would wrap around.
constexpr protocol::Generation kLastGeneration{uint64_t{1} << (62 - protocol::kGenerationShift)};
constexpr Incarnation kLastNewest{0xF000'0000};

bool is_plain_address(const std::string& address) {
  return !address.empty() && address.size() <= kMaxAddressLength &&
         std::ranges::all_of(address, [](char letter) { return letter > ' ' && letter <= '~'; });
}

bool are_sound(const protocol::Settings& settings) {
  return settings.replicas >= 1 && settings.replicas <= protocol::kMaxReplicas &&
         settings.shards >= 1 && settings.shards <= protocol::kMaxShards &&
         settings.max_value_bytes >= 1 && settings.max_value_bytes <= protocol::kMaxValueBytes;
}

bool are_same(protocol::Settings one, protocol::Settings other) {
  one.secret = other.secret = {};
  return encode(one) == encode(other);
}

bool are_sound(const std::vector<MasterInfo>& masters) {
  std::set<MasterId> names;
  for (const MasterInfo& master : masters) {
    if (!is_plain_name(master.name) || !have_same_name(master.id, vacant_id(master.name)) ||
        !names.insert(vacant_id(master.name)).second) {
      return false;
    }
  }
  return std::ranges::count(masters, false, &MasterInfo::leaving) > 0;
}

bool has_sound_groups(const Reset& reset) {
  const auto may_vote = [&](MasterId voter) {
    return std::ranges::count(reset.masters, voter, &MasterInfo::id) > 0 &&
           !consensus::contains(reset.retired, voter);
  };
  const auto is_sound_group = [&](const Reset::Group& group) {
    const std::set<MasterId> voters(group.voters.begin(), group.voters.end());
    return raw(group.id) <= reset.settings.shards && !voters.empty() &&
           voters.size() == group.voters.size() && std::ranges::all_of(voters, may_vote);
  };
  const auto ids = reset.groups | std::views::transform(&Reset::Group::id);
  if (ids.empty() || !std::ranges::all_of(reset.groups, is_sound_group) ||
      std::ranges::adjacent_find(ids, std::greater_equal()) != ids.end()) {
    return false;
  }
  return ids.front() != kRootGroup || (ids.size() == reset.settings.shards + size_t{1} &&
                                       reset.newest != Incarnation{} && reset.newest < kLastNewest);
}

}  // namespace

std::string fault_of(const protocol::Order& order) {
  if (order.action == protocol::Action::kFinishUpgrade) {
    return order.name.empty() && order.address.empty() ? "" : "this order names nobody";
  }
  if (order.action > protocol::Action::kFinishUpgrade) {
    return "there is no such order";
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

bool is_sound(const Reset& reset, const FleetState::Facts& known) {
  const bool is_like_known = known.masters.empty() || are_same(reset.settings, known.settings);
  return reset.generation > protocol::Generation{} && reset.generation < kLastGeneration &&
         is_like_known && are_sound(reset.settings) && are_sound(reset.masters) &&
         has_sound_groups(reset);
}

}  // namespace poolkv::master
