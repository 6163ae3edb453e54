#include "owner/core/cluster/suspect_disks.h"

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

// A master that answers at two addresses counts once.
bool SuspectDisks::is_unanimous(const Standing& standing) const {
  std::set<MasterId> disks;
  for (const Link& link : values(links_)) {
    if (link.is_suspect && link.standings.contains(standing.group)) {
      disks.insert(link.disk);
    }
  }
  return disks.size() >= standing.voters && is_unexplained(standing);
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
  const auto shows_loss = [&](const Link& link) {
    return link.is_suspect && any_standing(link, &SuspectDisks::is_unanimous);
  };
  // One old disk may be a shard's only voter, and a few among many say nothing of the rest.
  const size_t suspects = std::ranges::count_if(values(links_), &Link::is_suspect);
  suspects_all_ = suspects > 1 && 2 * suspects > links_.size() &&
                  std::ranges::any_of(values(links_), shows_loss);
  for (const Link& link : values(links_)) {
    if (suspects_all_ && link.is_suspect) {
      backups_.insert(link.disk);
    }
  }
  return has_cleared;
}

}  // namespace poolkv::owner
