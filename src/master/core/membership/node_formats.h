#pragma once

#include <map>

#include "master/core/membership/fleet_state.h"
#include "master/core/membership/owner_links.h"
#include "protocol/upgrade.h"

namespace poolkv::master {

// Which formats the fleet's programs speak, by their links to this master. Nothing is remembered of
// a node without a link, since it may come back as an older program.
class NodeFormats {
 public:
  // A name comes more than once if it has several links. The oldest counts.
  using ByName = std::multimap<std::string, Format>;

  void on_link_up(LinkId link, const std::string& name, Format format) {
    links_[link] = {name, format};
  }
  void on_link_down(LinkId link) { links_.erase(link); }
  void set_masters(ByName masters) { masters_ = std::move(masters); }
  // Those get no link: see OlderDaemons.
  void set_may_have_older_daemons(bool may) { may_have_older_daemons_ = may; }
  bool may_have_older_daemons() const { return may_have_older_daemons_; }

  // Every master and member that is not removed, and any other that is linked.
  protocol::FormatStatus status(Format fleet, const FleetState::Facts& facts,
                                const OwnerLinks& owners) const;

 private:
  std::map<LinkId, std::pair<std::string, Format>> links_;
  ByName masters_;
  bool may_have_older_daemons_ = false;
};

}  // namespace poolkv::master
