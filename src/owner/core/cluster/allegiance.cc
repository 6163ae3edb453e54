#include "owner/core/cluster/allegiance.h"

#include <algorithm>

#include "protocol/timing.h"

namespace poolkv::owner {

using protocol::Affiliation;
using protocol::FleetId;

void Allegiance::on_affiliation(LinkId link, const Affiliation& affiliation, Time now) {
  if (affiliation.fleet == FleetId{}) {
    return;
  }
  was_founded_anew_ = was_founded_anew_ || (is_own(link) && affiliation.fleet != fleet_);
  links_[link] = {affiliation, now};
  if (affiliation.fleet == fleet_ && affiliation.leads_root) {
    root_heard_ = now;
  }
}

bool Allegiance::choose(Time now) {
  if (fleet_ != FleetId{}) {
    return false;
  }
  for (const auto& [link, affiliation] : links_) {
    const size_t size = masters_of(affiliation.fleet);
    const auto is_larger = [&](const auto& other) { return masters_of(other.second.fleet) > size; };
    if (affiliation.leads_root && std::ranges::none_of(links_, is_larger)) {
      fleet_ = affiliation.fleet;
      root_heard_ = now;
      return true;
    }
  }
  return false;
}

bool Allegiance::is_own(LinkId link) const {
  const auto found = links_.find(link);
  return found != links_.end() && found->second.fleet == fleet_;
}

protocol::CheckIn Allegiance::check_in(LinkId link, Time now) const {
  const auto found = links_.find(link);
  return {fleet_, found != links_.end() && now - found->second.heard < protocol::kCheckInTimeout};
}

std::vector<LinkId> Allegiance::foreign_links() const {
  std::vector<LinkId> foreign;
  for (const auto& [link, affiliation] : links_) {
    if (fleet_ != FleetId{} && affiliation.fleet != fleet_) {
      foreign.push_back(link);
    }
  }
  return foreign;
}

bool Allegiance::is_replaced(Time now) const {
  const auto leads_successor = [&](const auto& link) {
    const Affiliation& other = link.second;
    return other.leads_root && other.fleet != fleet_ && 2 * masters_of(other.fleet) > master_count_;
  };
  const bool is_root_gone = fleet_ != FleetId{} && now - root_heard_ > kRootGoneAfter;
  return was_founded_anew_ || (is_root_gone && std::ranges::any_of(links_, leads_successor));
}

size_t Allegiance::masters_of(FleetId fleet) const {
  return std::ranges::count(links_, fleet, [](const auto& link) { return link.second.fleet; });
}

}  // namespace poolkv::owner
