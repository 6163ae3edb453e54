#include "consensus/recovery/inquest.h"

#include "base/sabotage.h"
#include "consensus/raft/quorum.h"
#include "consensus/timing.h"

namespace poolkv::consensus {
namespace {

// As long as a silent link lasts. Counted in ticks, so that a master's own stall condemns nobody.
constexpr int64_t kMostAsks = 5s / kTick;

}  // namespace

Inquiry Inquest::ask() {
  ++asks_;
  return {id_};
}

void Inquest::on_testimony(MasterId from, const Testimony& testimony) {
  if (testimony.inquest == id_) {
    testimonies_[from] = testimony;
  }
}

std::optional<bool> Inquest::is_lost(GroupId group, const Testimony& own,
                                     const std::vector<MasterId>& connected) const {
  if (own.summary.last > foundation_) {
    return false;
  }
  std::map<MasterId, Testimony> all = testimonies_;
  all[self_] = own;
  Logs logs;
  bool has_leader = false;
  for (const auto& [master, testimony] : all) {
    // That one has seen the loss, and obeyed. The new root need not wait for its observers, which
    // must still empty their shards.
    const EntryId last = testimony.summary.last;
    if (last == foundation_ || (group == kRootGroup && last > foundation_)) {
      return true;
    }
    logs[master] = testimony.summary;
    has_leader = has_leader || testimony.has_leader;
  }
  const auto has_testified = [&](MasterId master) { return all.contains(master); };
  if (asks_ < kMostAsks && !std::ranges::all_of(connected, has_testified)) {
    return std::nullopt;
  }
  // Any disk that runs may be a voter, since these logs may have missed its coming.
  if (has_leader ||
      (!std::ranges::all_of(running_, has_testified) && enforced(Safeguard::kHearAllThatRun))) {
    return false;
  }
  const Census census = take_census(logs, [](MasterId) { return true; });
  return census.voters.empty() || census.is_lost;
}

}  // namespace poolkv::consensus
