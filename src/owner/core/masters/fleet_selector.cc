#include "owner/core/masters/fleet_selector.h"

#include <algorithm>

#include "base/sabotage.h"
#include "protocol/timing.h"

namespace poolkv::owner {

using protocol::CheckInReply;
using protocol::FleetId;

void FleetSelector::on_check_in_reply(LinkId link, const CheckInReply& check_in_reply, Time now) {
  links_.at(link).disk = check_in_reply.disk;
  links_.at(link).heard = now;
  if (check_in_reply.asked > now - protocol::kLateAnswer) {
    links_.at(link).answered_in_time = now;
  }
  if (check_in_reply.fleet == FleetId{}) {
    return;
  }
  links_.at(link).said = check_in_reply;
  const bool is_leader = check_in_reply.fleet == own_.fleet && check_in_reply.leads_root;
  has_heard_leader_ |= is_leader;
  if (root_heard_ == Time{} || is_leader) {
    root_heard_ = now;
  }
  take_news();
}

bool FleetSelector::choose(Time now) {
  if (has_chosen()) {
    return false;
  }
  for (const auto& [id, link] : links_) {
    if (link.said.fleet != FleetId{} && (link.said.leads_root || !is_opening_disk_) &&
        has_most_of(configured_, link.said.fleet)) {
      own_.fleet = link.said.fleet;
      root_heard_ = now;
      take_news();
      return true;
    }
  }
  return false;
}

bool FleetSelector::resume(FleetId fleet) {
  if (!has_chosen()) {
    own_.fleet = fleet;
  }
  return has_chosen() && own_.fleet == fleet;
}

bool FleetSelector::has_found_root() const {
  return std::ranges::any_of(links_, [&](const auto& entry) {
    const Link& link = entry.second;
    return link.said.fleet == own_.fleet && link.said.leads_root &&
           link.said.version >= own_.version &&
           addresses_of_masters().contains(link.master.address);
  });
}

bool FleetSelector::is_own(LinkId link) const {
  const auto found = links_.find(link);
  return found != links_.end() && found->second.is_at_masters_address &&
         found->second.said.fleet == own_.fleet;
}

protocol::CheckIn FleetSelector::check_in(LinkId id, Time now) const {
  const Link& link = links_.at(id);
  const bool is_answered =
      link.said.fleet != FleetId{} && now - link.answered_in_time < protocol::kCheckInTimeout;
  protocol::CheckIn check_in{
      own_.fleet, is_answered && (link.is_at_masters_address || !has_chosen()), own_.version};
  if (link.said.fleet == own_.fleet ? link.said.version < own_.version
                                    : link.said.fleet != FleetId{}) {
    check_in.masters = own_.masters;
  }
  check_in.heard = disks_heard(link, now);
  check_in.sent = now;
  check_in.is_unattached = own_.version == LogIndex{} && !has_kept_pool_;
  check_in.abstains = may_be_outgrown(link) || may_lack_testimony();
  check_in.disks_fleet = disks_fleet_;
  if (*check_in.is_unattached && witness_record_.fleet != FleetId{}) {
    speak_for_last_run(link, check_in);
  }
  return check_in;
}

// A roll call counts this owner before it has chosen, and so must hear what it knows by then.
void FleetSelector::speak_for_last_run(const Link& asker, protocol::CheckIn& check_in) const {
  *check_in.abstains |= asker.disk == MasterId{};
  if (asker.said.fleet == witness_record_.fleet) {
    check_in.fleet = witness_record_.fleet;
    check_in.observed_commits = witness_record_.observed_commits;
  }
}

// A kept pool knows all that the record does, and so does a leader.
bool FleetSelector::may_lack_testimony() const {
  const bool lacks_disk = is_opening_disk_ && own_.version == LogIndex{};
  const bool lacks_record = is_record_unread_ && !has_kept_pool_ && !has_heard_leader_;
  return (lacks_disk && enforced(Safeguard::kAbstainWhileOpening)) ||
         (lacks_record && enforced(Safeguard::kAbstainWhileUnread));
}

void FleetSelector::on_record_read(WitnessRecord record) {
  witness_record_ = std::move(record);
  is_record_unread_ = false;
}

std::optional<WitnessRecord> FleetSelector::take_own_witness_record() {
  if (!has_chosen() || witness_record_.fleet != own_.fleet) {
    return std::nullopt;
  }
  return std::exchange(witness_record_, {});
}

// An owner that remembers nothing still has its list, which no backup has taken back in time.
bool FleetSelector::may_be_outgrown(const Link& asker) const {
  Addresses unheard = configured_;
  for (const auto& [id, link] : links_) {
    if (link.disk != MasterId{}) {
      unheard.erase(link.master.address);
    }
  }
  for (const protocol::MasterInfo& known : asker.said.masters) {
    unheard.erase(known.address);
  }
  return !has_chosen() && !unheard.empty() && 2 * unheard.size() >= configured_.size();
}

// The founders of two fleets have the same ids, so a master is told only of its own fleet's. One
// that has none yet is told of this owner's, and so is one that has missed a reset.
std::vector<MasterId> FleetSelector::disks_heard(const Link& asker, Time now) const {
  const FleetId fleet = asker.said.fleet != FleetId{} ? asker.said.fleet : own_.fleet;
  std::vector<MasterId> disks;
  for (const auto& [id, link] : links_) {
    const bool is_of_fleet = &link == &asker || (fleet != FleetId{} && link.said.fleet == fleet) ||
                             (is_kin(asker.said) && link.said.fleet == own_.fleet);
    const Duration lately = &link == &asker ? protocol::kCheckInTimeout : kMasterGoneAfter;
    if (is_of_fleet && link.disk != MasterId{} && now - link.heard < lately) {
      disks.push_back(link.disk);
    }
  }
  return disks;
}

size_t FleetSelector::masters_heard_after(Time time) const {
  return std::ranges::count_if(links_, [&](const auto& entry) {
    return entry.second.said.fleet == own_.fleet && entry.second.heard > time;
  });
}

bool FleetSelector::is_orphaned(Time now) const {
  return has_chosen() && masters_heard_after(now - kMasterGoneAfter) == 0;
}

std::vector<LinkId> FleetSelector::foreign_links() const {
  std::vector<LinkId> foreign;
  for (const auto& [id, link] : links_) {
    if (has_chosen() && link.said.fleet != FleetId{} && link.said.fleet != own_.fleet) {
      foreign.push_back(id);
    }
  }
  return foreign;
}

std::vector<LinkId> FleetSelector::links_to_other_disks() const {
  std::vector<LinkId> found;
  for (const auto& [id, link] : links_) {
    const auto master =
        std::ranges::find(own_.masters, link.master.address, &protocol::MasterInfo::address);
    if (master != own_.masters.end() && link.disk != MasterId{} && link.disk != master->id) {
      found.push_back(id);
    }
  }
  return found;
}

std::optional<CheckInReply> FleetSelector::successor(Time now) const {
  for (const LinkId id : foreign_links()) {
    const CheckInReply& other = links_.at(id).said;
    const bool is_by_founding = now - root_heard_ > kRootGoneAfter && other.leads_root &&
                                has_most_of(addresses_of_masters(), other.fleet) &&
                                !has_most_of(configured_, own_.fleet);
    if (is_kin(other) ? other.version > own_.version : is_by_founding) {
      return other;
    }
  }
  return std::nullopt;
}

bool FleetSelector::is_kin(const CheckInReply& other) const {
  return own_.origin != FleetId{} && other.origin == own_.origin;
}

void FleetSelector::take_news() {
  for (const auto& [id, link] : links_) {
    if (link.said.fleet == own_.fleet && link.said.version > own_.version &&
        !link.said.masters.empty()) {
      own_ = link.said;
    }
  }
  for (auto& [id, link] : links_) {
    if (std::ranges::count(own_.masters, link.master.address, &protocol::MasterInfo::address) > 0) {
      link.is_at_masters_address = true;
      if (link.said.fleet == own_.fleet || !enforced(Safeguard::kYieldOnlyHeldAddresses)) {
        held_.insert(link.master.address);
      }
    }
  }
}

// The configured ones stand in until a master has told them.
FleetSelector::Addresses FleetSelector::addresses_of_masters() const {
  Addresses addresses;
  for (const protocol::MasterInfo& master : own_.masters) {
    addresses.insert(master.address);
  }
  return addresses.empty() ? configured_ : addresses;
}

// A master that answers at two of them counts once.
bool FleetSelector::has_most_of(const Addresses& addresses, FleetId fleet) const {
  std::set<std::string_view> names;
  for (const auto& [id, link] : links_) {
    const std::string& address = link.master.address;
    if (link.said.fleet == fleet && addresses.contains(address) && held_.contains(address)) {
      names.insert(link.master.name);
    }
  }
  return 2 * names.size() > addresses.size();
}

}  // namespace poolkv::owner
