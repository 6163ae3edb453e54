// What works now, but is slow, costs hits, or would not outlive the loss of a zone.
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
    found.push_back(
        fmt::format("{} values have all their copies in one zone, or are yet to be counted",
                    status.in_one_zone));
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
  auto present = status.owners | std::views::filter(is_present);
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

// A disk that is out of order costs only hits, and must not hold up a rolling restart.
void check_owners_disks(const FleetStatus& status, Warnings& found) {
  using enum protocol::DiskState;
  for (const auto& [state, ailment] :
       {std::pair(kOpening, "have yet to open"), std::pair(kStalled, "do not answer"),
        std::pair(kFailing, "are full, or give errors or wrong bytes"),
        std::pair(kUnusable, "cannot be used (their logs say why)")}) {
    std::vector<std::string> names;
    for (const protocol::OwnerStatus& owner : status.owners) {
      const protocol::DiskReport& disk = *owner.report.disk;
      if (is_present(owner) && disk.drives->empty() && disk.state == state) {
        names.push_back(owner.member.identity.name);
      }
      for (const protocol::DriveReport& drive : *disk.drives) {
        if (is_present(owner) && drive.state == state) {
          names.push_back(fmt::format("{} at {:?}", owner.member.identity.name, drive.folder));
        }
      }
    }
    if (!names.empty()) {
      found.push_back(fmt::format("owners whose disks {}: {}", ailment, some_of(names)));
    }
  }
}

void check_renewals(const FleetStatus& status, Warnings& found) {
  std::vector<std::string> due;
  std::vector<std::string> with_bad_files;
  for (const auto& [name, credentials] : status.credentials()) {
    if (std::time(nullptr) >= credentials.due_at) {
      due.push_back(name);
    }
    if (credentials.has_bad_files) {
      with_bad_files.push_back(name);
    }
  }
  if (!due.empty()) {
    found.push_back(fmt::format("nodes whose certificates are due for renewal: {}", some_of(due)));
  }
  if (!with_bad_files.empty()) {
    found.push_back(fmt::format(
        "nodes that cannot use their new credentials, and would not start (their logs say why): {}",
        some_of(with_bad_files)));
  }
}

void check_foreign_disks(const FleetStatus& status, Warnings& found) {
  std::map<protocol::FleetId, std::vector<std::string>> names;
  for (const protocol::OwnerStatus& owner : status.owners) {
    if (is_present(owner) && *owner.report.foreign_disk != protocol::FleetId{}) {
      names[*owner.report.foreign_disk].push_back(owner.member.identity.name);
    }
  }
  for (const auto& [fleet, owners] : names) {
    found.push_back(
        fmt::format("owners with disks of another fleet (if that is gone for good, run `poolkv "
                    "erase-disks {}`): {}",
                    name_of(fleet), some_of(owners)));
  }
}

}  // namespace

std::vector<std::string> FleetStatus::warnings() const {
  Warnings found;
  check_renewals(*this, found);
  check_backlogs(*this, found);
  check_owners_disks(*this, found);
  check_foreign_disks(*this, found);
  if (settings.replicas > 1) {
    check_owners_zones(*this, found);
  }
  check_masters_zones(*this, found);
  if (lacking_second_crc > 0) {
    found.push_back(fmt::format(
        "{} values from before release 0.3 lack their second CRC; each gets it once the upgrade is "
        "finished and all its holders are up",
        lacking_second_crc));
  }
  return found;
}

}  // namespace poolkv::admin
