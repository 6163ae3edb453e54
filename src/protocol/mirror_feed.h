// Between a shard's leader and its mirrors, the owners that keep its records and answer for it. The
// leader decides everything, and an owner only reacts. spec/mirrors.md has the rules.
#pragma once

#include <vector>

#include "base/clock.h"
#include "consensus/recovery/commit_history.h"
#include "protocol/value.h"

namespace poolkv::protocol {

// The mirrors that readers should ask. Every owner is told as its epoch opens, and of each change.
struct Lineup {
  static constexpr Format kSince = Format::k13;

  LogIndex version{};  // Of the entry that committed it.
  std::vector<Incarnation> mirrors;

  friend bool operator==(const Lineup&, const Lineup&) = default;
};

// Each key of a read makes a question for each mirror, so a list from the wire needs a bound.
inline bool is_well_formed(const Lineup& lineup) {
  constexpr size_t kMostMirrors = 8;
  const auto is_named_once = [&](Incarnation one) {
    return std::ranges::count(lineup.mirrors, one) == 1;
  };
  return lineup.mirrors.size() <= kMostMirrors &&
         std::ranges::all_of(lineup.mirrors, is_named_once);
}

// The leader wants this owner as a mirror, and waits for its Watch. An owner drops a table from an
// earlier epoch unless this comes before the epoch's first Renewed.
struct Enlist {
  static constexpr Format kSince = Format::k13;
};

// How far a whole table has followed its shard's log. Only leaders read it.
struct FeedPosition {
  TermSpan seen;       // The table has nothing from a later entry.
  LogIndex through{};  // It has all that the entries up to this one have done.

  friend bool operator==(const FeedPosition&, const FeedPosition&) = default;
};

// Answers Enlist.
struct Watch {
  static constexpr Format kSince = Format::k13;

  FeedPosition position;  // Blank if the owner has no whole table.
};

// What a mirror's table is, once it has applied a Changes.
enum class FeedStage : uint8_t {
  kBegin,      // It is emptied first, and is loading.
  kLoading,    // It answers nothing.
  kResuming,   // It is still an earlier epoch's, with the lineup and the position that it had.
  kWhole,      // It answers under this epoch's lease.
  kDismissed,  // It is dropped.
};

struct Ended {
  Digest key;
  WriteId value;  // Zero for whichever the mirror has.
};

// A revocation, which is confirmed at once. Its lists apply in their order.
struct Changes {
  static constexpr Format kSince = Format::k13;

  FeedStage stage{};
  LogIndex lineup{};  // Its version. This and the position count only with kWhole.
  FeedPosition position;
  std::vector<Ended> ended;
  // These keys have values that are not settled. A mirror forgets what it had for them, and
  // abstains until they are listed or ended.
  std::vector<Digest> withheld;
  std::vector<Record> listed;
};

// One owner that a shard's leader feeds, or that is in its lineup.
struct MirrorStatus {
  Incarnation owner{};
  FeedStage stage{};      // kBegin while the leader waits for its Watch.
  bool is_named = false;  // It is in the lineup.
  Duration lag{};         // The age of the oldest Changes that it has not confirmed.
};

}  // namespace poolkv::protocol
