// If all of a group's voters come back on backups, they agree on a past that lacks acknowledged
// writes, and soon use its terms and indexes again. No master can tell, but the owners can: each
// remembers the latest entry that it has seen committed, and a log that lacks it must not lead.
#pragma once

#include "base/checksum.h"
#include "base/codec.h"
#include "base/lineage.h"
#include "base/sabotage.h"

namespace poolkv {

// The proposals that one leader has committed so far. They are known by the first, since the leader
// of a false history may have the same term, and by the reign before, so that a false history never
// comes to have a later reign of the true one. All zero if there are none.
struct Reign {
  // With the next proposal that is committed, which may begin another.
  void go_on(Term entry_term, LogIndex index, ByteSpan entry) {
    if (term != entry_term) {
      const uint32_t checksum = crc32c(entry, crc32c(encode(*this)));
      term = entry_term;
      first = {index, raw(term) ^ (uint64_t{checksum} << 32)};
    }
    last = index;
  }

  friend bool operator==(const Reign&, const Reign&) = default;

  Term term{};
  Stamp first;
  LogIndex last{};
};

// The latest reigns of one group's history, oldest first. It cannot tell an earlier one from that
// of another history, and so vouches for none.
struct Chronicle {
  // They fill one chunk of a snapshot. An owner that misses as many stops the group when it
  // returns.
  static constexpr size_t kMostReigns = 8192;

  bool has(Reign seen) const {
    const Reign ours = reign_at(seen.last);
    return (ours.first == seen.first && ours.last >= seen.last) ||
           (ours == Reign{} && reigns.size() == kMostReigns &&
            !enforced(Safeguard::kDoubtForgotten));
  }

  // Whether a log that ends at `index`, in `term`, with that reign, is how this history began.
  bool began_with(Reign theirs, Term term, LogIndex index) const {
    const Reign ours = reign_at(index);
    const bool is_under_way = term == ours.term && theirs.last < ours.last;
    return theirs.first == ours.first && (theirs.last == ours.last || is_under_way);
  }

  // The last to have begun by then.
  Reign reign_at(LogIndex index) const {
    const auto later =
        std::ranges::upper_bound(reigns, index, {}, [](Reign reign) { return reign.first.index; });
    return later == reigns.begin() ? Reign{} : *std::prev(later);
  }

  Reign newest() const { return reigns.empty() ? Reign{} : reigns.back(); }

  void add(Term term, LogIndex index, ByteSpan entry) {
    if (newest().term != term) {
      reigns.push_back(newest());
    }
    reigns.back().go_on(term, index, entry);
    if (reigns.size() > kMostReigns) {
      reigns.erase(reigns.begin());
    }
  }

  std::vector<Reign> reigns;
};

// What one owner has seen of one group.
struct Sighting {
  Stamp stamp;  // The newest that any leader has shown.
  Reign reign;
  // What `stamp` was when it last saw the reign. The reign may be of a false history, so it says
  // nothing against one with a later change of members.
  Stamp reign_after;
  Term term{};  // The highest in which the group has had a leader.
};

}  // namespace poolkv
