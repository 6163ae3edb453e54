// What works now, but is slow, or would not outlive the loss of a zone.
#include <fmt/format.h>

#include <ranges>

#include "admin/roll_call_text.h"
#include "admin/status.h"
#include "protocol/backlog.h"
#include "protocol/zones.h"

namespace poolkv::admin {
namespace {

using Warnings = std::vector<std::string>;

void check_owners_zones(const FleetStatus& status, Warnings& found) {
  const auto members = status.owners | std::views::transform(&protocol::OwnerStatus::member);
  const protocol::ZoneId oversized = protocol::oversized_zone(members);
  std::string oversized_name;
  std::vector<std::string> without;
  bool has_zones = false;
  for (const protocol::Member& member : members) {
    const protocol::OwnerIdentity& identity = member.identity;
    if (!takes_copies(member)) {
      continue;
    }
    has_zones |= !identity.zone->empty();
    if (identity.zone->empty()) {
      without.push_back(identity.name);
    } else if (zone_of(identity) == oversized) {
      oversized_name = *identity.zone;
    }
  }
  if (!oversized_name.empty()) {
    found.push_back(fmt::format(
        "zone {} has over {}% of the live pools, so copies are not kept in different zones",
        oversized_name, protocol::kLargestZone));
  }
  if (has_zones && !without.empty()) {
    found.push_back(fmt::format("owners without a --zone: {}", some_of(without)));
  }
  if (status.in_one_zone > 0) {
    found.push_back(fmt::format("{} values have all their copies in one zone", status.in_one_zone));
  }
}

void check_masters_zones(const FleetStatus& status, Warnings& found) {
  std::map<std::string, std::vector<std::string>> by_zone;
  for (const MasterSummary& master : status.masters) {
    if (!master.zone.empty()) {
      by_zone[master.zone].push_back(master.info.name);
    }
  }
  const size_t voters = protocol::voters_of_a_shard(status.settings, status.masters.size());
  for (const auto& [zone, masters] : by_zone) {
    if (masters.size() > std::max<size_t>(spare_voters(voters, voters), 1)) {
      found.push_back(fmt::format("masters {} share zone {}, whose loss would stop shards",
                                  fmt::join(masters, ", "), zone));
    }
  }
}

void check_backlogs(const FleetStatus& status, Warnings& found) {
  auto present = status.owners | std::views::filter([](const protocol::OwnerStatus& owner) {
                   return owner.member.state == protocol::OwnerState::kLive ||
                          owner.member.state == protocol::OwnerState::kDraining;
                 });
  std::vector<Duration> all;
  for (const protocol::OwnerStatus& owner : present) {
    all.push_back(*owner.report.backlog);
  }
  const Duration usual = protocol::usual_backlog(std::move(all));
  std::vector<std::string> slow;
  for (const protocol::OwnerStatus& owner : present) {
    if (const Duration backlog = *owner.report.backlog; protocol::is_slow(backlog, usual)) {
      slow.push_back(
          fmt::format("{} ({} times as long)", owner.member.identity.name, backlog / usual));
    }
  }
  if (!slow.empty()) {
    found.push_back(fmt::format(
        "slow owners, which reads and new copies avoid (check their links and cores): {}",
        some_of(slow)));
  }
}

}  // namespace

std::vector<std::string> FleetStatus::warnings() const {
  Warnings found;
  check_backlogs(*this, found);
  if (settings.replicas > 1) {
    check_owners_zones(*this, found);
  }
  check_masters_zones(*this, found);
  return found;
}

}  // namespace poolkv::admin
