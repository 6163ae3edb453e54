#include "owner/core/fetcher.h"

namespace poolkv::owner {

using transfer::Peer;
using transfer::PullResult;
using transfer::Urgency;

namespace {

constexpr Duration kPatienceWithAlternative = 25ms;
// Those who give up on a relay all fall back on the holders, so that is done less lightly.
constexpr Duration kPatienceWithRelay = 400ms;
constexpr Duration kPatienceAtLastResort = 1s;
constexpr Duration kLongestWaitForRoom = 2s;

}  // namespace

void Fetcher::fetch(const Hold& copy, Urgency urgency, Done done) {
  Fetch* fetch = join(copy, urgency, std::move(done));
  if (fetch == nullptr) {
    return;
  }
  std::vector<Peer>& sources = fetch->sources;
  const auto add = [&](Incarnation owner, bool doubtful) {
    const protocol::Member* member = fleet_.find(owner);
    if (member != nullptr && owner != context_.self && fleet_.is_doubtful(owner) == doubtful &&
        std::ranges::count(sources, owner, &Peer::incarnation) == 0) {
      sources.push_back({owner, member->identity.address});
    }
  };
  add(copy->source, false);
  for (const bool doubtful : {false, true}) {
    for (const Incarnation holder : protocol::named(copy->holders)) {
      add(holder, doubtful);
    }
  }
  fetch->first_round = sources.size();
  if (sources.empty()) {
    finish(copy->slot, FetchResult::kNoSource);
  } else {
    find_room(copy->slot);
  }
}

void Fetcher::fetch_from(const Hold& copy, Peer source, Done done) {
  if (Fetch* fetch = join(copy, Urgency::kSave, std::move(done))) {
    fetch->sources.push_back(std::move(source));
    find_room(copy->slot);
  }
}

void Fetcher::on_pulled(transfer::PullId id, PullResult result) {
  const SlotId slot = pulls_.extract(id).mapped();
  Fetch& fetch = fetches_.at(slot);
  const Peer source = fetch.sources[fetch.tried++];
  if (result == PullResult::kComplete) {
    fleet_.trust(source.incarnation);
    fetch.copy->whole = true;
    copies_.refresh(*fetch.copy);
    finish(slot, FetchResult::kWhole);
    return;
  }
  if (result == PullResult::kUnreachable) {
    fleet_.suspect(source.incarnation);
    if (fetch.tried < fetch.first_round) {
      fetch.sources.push_back(source);  // It may only have been slow.
    }
  }
  pull_next(fetch);
}

Fetcher::Fetch* Fetcher::join(const Hold& copy, Urgency urgency, Done done) {
  if (copy->whole) {
    done(FetchResult::kWhole);
    return nullptr;
  }
  const auto [entry, is_new] = fetches_.try_emplace(copy->slot, Fetch{copy, urgency});
  entry->second.waiters.push_back(std::move(done));
  return is_new ? &entry->second : nullptr;
}

void Fetcher::find_room(SlotId slot) {
  room_.enter(fetches_.at(slot).copy, context_.now + kLongestWaitForRoom,
              [this, slot](bool has_room) {
                if (has_room) {
                  pull_next(fetches_.at(slot));
                } else {
                  finish(slot, FetchResult::kNoRoom);
                }
              });
}

void Fetcher::pull_next(Fetch& fetch) {
  const Copy& copy = *fetch.copy;
  if (fetch.tried == fetch.sources.size() || copy.ended) {
    finish(copy.slot, FetchResult::kNoSource);
    return;
  }
  const Peer& source = fetch.sources[fetch.tried];
  Duration patience = kPatienceAtLastResort;
  if (fetch.tried + 1 < fetch.first_round) {
    const bool is_holder = protocol::names(copy.holders, source.incarnation);
    patience = is_holder ? kPatienceWithAlternative : kPatienceWithRelay;
  }
  last_pull_ = successor(last_pull_);
  pulls_[last_pull_] = copy.slot;
  context_.transport.pull({last_pull_, source, copy.value, *copy.extent, fetch.urgency, patience});
}

void Fetcher::finish(SlotId slot, FetchResult result) {
  const auto fetch = fetches_.extract(slot);
  for (const Done& done : fetch.mapped().waiters) {
    done(result);
  }
}

}  // namespace poolkv::owner
