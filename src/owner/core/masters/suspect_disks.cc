#include "owner/core/masters/suspect_disks.h"

#include <algorithm>
#include <functional>
#include <ranges>

#include "base/sabotage.h"

namespace poolkv::owner {

using protocol::Standing;
using std::views::values;

bool SuspectDisks::on_answer(LinkId link, MasterId disk, const std::vector<Standing>& standings) {
  const auto [found, is_new] = links_.try_emplace(link, Link{disk});
  const bool is_new_suspect = is_new && std::ranges::any_of(standings, &Standing::lacks) &&
                              enforced(Safeguard::kSuspectDisks);
  if (is_new_suspect) {
    found->second.is_suspect = true;
    // The others may have lost their power since they spoke, with no word to end their links.
    for (Link& other : values(links_)) {
      std::erase_if(other.standings, [](const auto& item) { return !item.second.lacks; });
    }
  }
  for (const Standing& standing : standings) {
    found->second.standings[standing.group] = standing;
  }
  if (!standings.empty() && std::ranges::none_of(standings, &Standing::lacks)) {
    backups_.erase(disk);
  }
  return judge() || is_new_suspect;
}

void SuspectDisks::on_link_down(LinkId link) {
  links_.erase(link);
  judge();
}

bool SuspectDisks::suspects(LinkId link) const {
  const auto found = links_.find(link);
  return suspects_all_ || (found != links_.end() && found->second.is_suspect);
}

bool SuspectDisks::suspects_any() const {
  return std::ranges::any_of(values(links_), &Link::is_suspect);
}

bool SuspectDisks::is_unexplained(const Standing& standing) const {
  return standing.lacks && std::ranges::none_of(values(links_), [&](const Link& link) {
           const auto other = link.standings.find(standing.group);
           return other != link.standings.end() && !other->second.lacks;
         });
}

// What is committed is on most voters' disks, so one of them has gone back in time. A master that
// answers at two addresses counts once.
bool SuspectDisks::is_lacked_by_most(const Standing& standing) const {
  std::set<MasterId> disks;
  for (const Link& link : values(links_)) {
    if (link.is_suspect && link.standings.contains(standing.group)) {
      disks.insert(link.disk);
    }
  }
  return 2 * disks.size() > standing.voters && is_unexplained(standing);
}

// True if it has cleared some link.
bool SuspectDisks::judge() {
  const auto any_standing = [this](const Link& link, auto test) {
    return std::ranges::any_of(values(link.standings), std::bind_front(test, this));
  };
  bool has_cleared = false;
  for (Link& link : values(links_)) {
    if (link.is_suspect && !backups_.contains(link.disk) &&
        !any_standing(link, &SuspectDisks::is_unexplained)) {
      link.is_suspect = false;
      has_cleared = true;
    }
  }
  // One old disk may be a shard's only voter, and says nothing of the rest.
  const bool are_several = std::ranges::count_if(values(links_), &Link::is_suspect) > 1;
  const auto shows_loss = [&](const Link& link) {
    if (backups_.contains(link.disk)) {
      return any_standing(link, &SuspectDisks::is_unexplained);
    }
    return are_several && any_standing(link, &SuspectDisks::is_lacked_by_most);
  };
  suspects_all_ = enforced(Safeguard::kSuspectAll) &&
                  std::ranges::any_of(values(links_), [&](const Link& link) {
                    return link.is_suspect && shows_loss(link);
                  });
  for (const Link& link : values(links_)) {
    if (suspects_all_ && link.is_suspect && enforced(Safeguard::kRememberBackups)) {
      backups_.insert(link.disk);
    }
  }
  return has_cleared;
}

}  // namespace poolkv::owner
