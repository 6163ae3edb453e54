#include "master/core/membership/node_formats.h"

#include <set>

namespace poolkv::master {
namespace {

std::vector<protocol::NodeFormat> list_formats(std::set<std::string> names,
                                               const NodeFormats::ByName& linked) {
  for (const auto& [name, format] : linked) {
    names.insert(name);
  }
  std::vector<protocol::NodeFormat> nodes;
  for (const std::string& name : names) {
    const auto [first, end] = linked.equal_range(name);
    nodes.push_back(
        {name, first != end, first != end ? std::min_element(first, end)->second : Format{}});
  }
  return nodes;
}

}  // namespace

protocol::FormatStatus NodeFormats::status(Format fleet, const FleetState::Facts& facts,
                                           const OwnerLinks& owners) const {
  std::set<std::string> masters;
  for (const protocol::MasterInfo& master : facts.masters) {
    masters.insert(master.name);
  }
  std::set<std::string> members;
  for (const protocol::Member& member : facts.members) {
    if (member.state != protocol::OwnerState::kRemoved) {
      members.insert(member.identity.name);
    }
  }
  ByName served;
  for (const auto& [link, peer] : links_) {
    if (owners.serves(link)) {
      served.insert(peer);
    }
  }
  return {fleet, list_formats(std::move(masters), masters_),
          list_formats(std::move(members), served)};
}

}  // namespace poolkv::master
