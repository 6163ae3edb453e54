#include "owner/core/read/loan_plan.h"

#include <absl/container/inlined_vector.h>

#include <map>

#include "owner/core/read/source_delay.h"
#include "owner/core/read/urgency.h"
#include "transfer/policy/striping.h"

namespace poolkv::owner {
namespace {

// A longer read takes several rounds. So no holder's blocks are kept in place for long, and a read
// that began with too few links soon has more.
constexpr uint64_t kMostBytesOnALink = 96 * kMiB;

using BytesByCard = std::array<uint64_t, protocol::kMostCards>;

class LoanPlanner {
 public:
  LoanPlanner(transfer::Transport& transport, const Fleet& fleet, Incarnation self, size_t attempt,
              size_t most_links, uint64_t bytes)
      : transport_(transport),
        fleet_(fleet),
        self_(self),
        turn_(raw(self) + attempt),
        cost_of_suspicion_(attempt == 0 ? kWaitsForASource.front() : kWaitsForASource.back()),
        most_links_(most_links),
        urgency_(urgency_of_read(bytes)),
        share_(std::max<uint64_t>(bytes / protocol::streams_for(bytes), 1)) {}

  std::vector<PlannedLink> plan(std::span<DirectItem> items) && {
    std::vector<Holder*> chosen;
    for (DirectItem& item : items) {
      chosen.push_back(choose_holder(item.where));
      if (chosen.back() == nullptr && links_.size() == most_links_) {
        chosen.pop_back();
        break;
      }
    }
    for (auto& [incarnation, holder] : holders_) {
      if (const size_t wanted = (holder.bytes + share_ / 2) / share_; wanted > 1) {
        add_links(incarnation, wanted - 1);
      }
    }
    size_t next = 0;
    for (; next < chosen.size(); ++next) {
      if (chosen[next] != nullptr && !deal(items[next], *chosen[next])) {
        break;
      }
    }
    for (DirectItem& item : items.subspan(next)) {
      item.fate = links_.empty() ? DirectItem::Fate::kNoLink : DirectItem::Fate::kLater;
    }
    return std::move(links_);
  }

 private:
  struct Holder {
    uint64_t bytes = 0;
    std::vector<size_t> links;
    bool was_tried = false;
    Duration others_delay{};
    BytesByCard by_its_card{};
  };

  // The least is the best. A holder that is in use gets its share before another costs a link.
  struct Rank {
    Duration delay{};
    bool needs_a_link = false;
    Duration finish{};
    size_t place = 0;
    Incarnation owner{};

    auto operator<=>(const Rank&) const = default;
  };

  absl::InlinedVector<Rank, protocol::kMaxReplicas> rank_holders(const Whereabouts& where) {
    const auto named = protocol::named(where.holders);
    absl::InlinedVector<Rank, protocol::kMaxReplicas> ranks;
    for (size_t place = 0; place < named.size(); ++place) {
      const Incarnation owner = named[(turn_ + place) % named.size()];
      if (owner != self_ && fleet_.is_present(owner)) {
        const Holder& holder = holders_[owner];
        const uint64_t bytes = holder.bytes + where.value.size;
        ranks.push_back({delay_at(fleet_, owner, bytes, share_, cost_of_suspicion_),
                         holder.links.empty() || holder.bytes >= share_,
                         fleet_.backlogs().time_for(owner, bytes), place, owner});
      }
    }
    std::ranges::sort(ranks);
    return ranks;
  }

  Holder* choose_holder(const Whereabouts& where) {
    const auto ranks = rank_holders(where);
    for (size_t next = 0; const Rank& rank : ranks) {
      Holder& holder = holders_[rank.owner];
      // The pool's way has links of its own to the better holder.
      if (next++ > 0 && fleet_.backlogs().is_slow(rank.owner)) {
        break;
      }
      if (!std::exchange(holder.was_tried, true)) {
        add_links(rank.owner, 1);
      }
      if (!holder.links.empty()) {
        holder.bytes += where.value.size;
        if (next < ranks.size()) {
          holder.others_delay +=
              fleet_.backlogs().delay(ranks[next].owner, where.value.size, where.value.size);
        }
        return &holder;
      }
    }
    return nullptr;
  }

  void add_links(Incarnation owner, size_t count) {
    count = std::min(count, most_links_ - links_.size());
    if (count == 0) {
      return;
    }
    const transfer::Peer peer{owner, fleet_.find(owner)->identity.address};
    for (transfer::SpareLink& spare : transport_.set_aside(peer, urgency_, count)) {
      holders_[owner].links.push_back(links_.size());
      links_.push_back({owner, std::move(spare)});
    }
  }

  // Cards get even shares before links do. But a fast card outruns a link's two threads, so no link
  // gets much more than its holder's others.
  PlannedLink& idlest_link(const Holder& holder) {
    const uint64_t even = holder.bytes / holder.links.size();
    return links_[std::ranges::min(holder.links, {}, [&](size_t at) {
      const PlannedLink& link = links_[at];
      return std::tuple(
          link.bytes > even + even / 2,
          by_own_card_[link.spare.own_card] + holder.by_its_card[link.spare.remote_card],
          link.bytes);
    })];
  }

  bool deal(DirectItem& item, Holder& holder) {
    if (idlest_link(holder).bytes >= kMostBytesOnALink) {
      return false;
    }
    const protocol::Value& value = item.where.value;
    // Values that are large beside a link's load are cut up, or the links would end far apart.
    const uint64_t most = holder.links.size() == 1
                              ? value.size
                              : transfer::piece_size(value.size, std::max(share_ / 4, 256 * kKiB));
    uint32_t offset = 0;
    do {
      const auto size = static_cast<uint32_t>(std::min<uint64_t>(most, value.size - offset));
      PlannedLink& link = idlest_link(holder);
      link.spare.link.pieces.push_back({item.position, value.size, value.checksum, offset, size});
      link.items.push_back(&item);
      link.bytes += size;
      by_own_card_[link.spare.own_card] += size;
      holder.by_its_card[link.spare.remote_card] += size;
      link.others_delay = holder.others_delay;
      offset += size;
    } while (offset < value.size);
    item.fate = DirectItem::Fate::kLent;
    return true;
  }

  transfer::Transport& transport_;
  const Fleet& fleet_;
  const Incarnation self_;
  const size_t turn_;  // Readers begin with different holders.
  const Duration cost_of_suspicion_;
  const size_t most_links_;
  const transfer::Urgency urgency_;
  const uint64_t share_;  // What one link should carry.
  std::map<Incarnation, Holder> holders_;
  std::vector<PlannedLink> links_;
  BytesByCard by_own_card_{};
};

}  // namespace

std::vector<PlannedLink> plan_loan(transfer::Transport& transport, const Fleet& fleet,
                                   Incarnation self, size_t attempt, size_t most_links,
                                   std::span<DirectItem> items) {
  uint64_t bytes = 0;
  for (const DirectItem& item : items) {
    bytes += item.where.value.size;
  }
  return LoanPlanner(transport, fleet, self, attempt, most_links, bytes).plan(items);
}

}  // namespace poolkv::owner
