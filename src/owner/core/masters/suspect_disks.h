// One log holds all of a master's groups, so a disk that is a backup in one is a backup in all. If
// the owner wrote to a group that has been idle since the backup, neither that disk nor the right
// one would have everything. So it takes nothing from a new link whose master lacks something that
// it has seen, until some voter shows that it has that. The master then only lags.
//
// This is the owner's rule and not the masters', so that a mistaken owner shuts out only itself.
// spec/suspects.pml checks it.
#pragma once

#include <map>
#include <set>

#include "protocol/control.h"

namespace poolkv::owner {

class SuspectDisks {
 public:
  // With every answer to a check-in. True if all masters should be asked again at once.
  [[nodiscard]] bool on_answer(LinkId link, MasterId disk,
                               const std::vector<protocol::Standing>& standings);
  void on_link_down(LinkId link);

  bool suspects(LinkId link) const;
  bool suspects_any() const;
  // Most voters of some group seem to be backups. Those that do not vote in it may well be too.
  bool suspects_all() const { return suspects_all_; }

 private:
  struct Link {
    MasterId disk{};
    std::map<GroupId, protocol::Standing> standings;
    bool is_suspect = false;  // Once cleared it stays so, since no disk changes under a link.
  };

  bool is_unexplained(const protocol::Standing& standing) const;
  bool is_lacked_by_most(const protocol::Standing& standing) const;
  bool judge();

  std::map<LinkId, Link> links_;
  // They were suspect when all were, so they may not just lag. Only their own word clears them.
  std::set<MasterId> backups_;
  bool suspects_all_ = false;
};

}  // namespace poolkv::owner
