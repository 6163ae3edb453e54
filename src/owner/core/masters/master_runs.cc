#include "owner/core/masters/master_runs.h"

#include <algorithm>

namespace poolkv::owner {

namespace {

// A run that has ended never answers again, so it only takes up room.
constexpr size_t kMostRunsRemembered = 64;

}  // namespace

void MasterRuns::on_answer(LinkId link, const protocol::CheckInReply& reply, bool is_suspect) {
  if (*reply.run == protocol::MasterRun{}) {
    return;
  }
  Master& master = masters_[reply.disk];
  if (master.run != *reply.run || !reply.standings.empty()) {
    master = {*reply.run, link, reply.standings};
  }
  master.is_suspect = is_suspect;
  master.link = link;
}

void MasterRuns::on_link_down(LinkId link) {
  for (auto& [disk, master] : masters_) {
    if (master.link == link) {
      master.standings.clear();
      master.link = {};
    }
  }
}

std::vector<protocol::MasterRun> MasterRuns::latest(
    std::span<const protocol::MasterRun> earlier) const {
  std::vector<protocol::MasterRun> runs;
  runs.reserve(masters_.size());
  for (const auto& [disk, master] : masters_) {
    if (!master.is_suspect) {
      runs.push_back(master.run);
    }
  }
  for (const protocol::MasterRun run : earlier) {
    const auto is_that = [&](const auto& entry) { return entry.second.run == run; };
    if (runs.size() < kMostRunsRemembered && std::ranges::none_of(masters_, is_that)) {
      runs.push_back(run);
    }
  }
  return runs;
}

bool MasterRuns::are_most_voters(std::span<const protocol::MasterRun> runs, size_t shards) const {
  struct Tally {
    size_t lasting = 0;
    uint16_t voters = 0;
  };
  std::vector<Tally> groups(shards + 1);
  for (const auto& [disk, master] : masters_) {
    for (const protocol::Standing& standing : master.standings) {
      if (raw(standing.group) < groups.size() && std::ranges::count(runs, master.run) > 0) {
        Tally& tally = groups[raw(standing.group)];
        tally = {tally.lasting + 1, std::max(tally.voters, standing.voters)};
      }
    }
  }
  return std::ranges::all_of(groups, [](Tally tally) { return 2 * tally.lasting > tally.voters; });
}

}  // namespace poolkv::owner
