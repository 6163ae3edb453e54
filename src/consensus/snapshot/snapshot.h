// A snapshot, on disk or on its way to a follower, is a header, the term spans that do not fit
// in that, and then the state machine's chunks.
#pragma once

#include <optional>

#include "consensus/groups.h"
#include "consensus/raft/entry.h"

namespace poolkv::consensus {

struct SnapshotHeader {
  Term term{};
  EntryId last;
  Membership membership;
  bool is_farewell = false;  // The replica was dismissed, and only this header is left of it.
  MembershipHistory membership_history;
  uint64_t branch = 0;  // See LogRecord. It means nothing on another disk.
  CommitHistory commit_history;
  Since<Format::k12, uint32_t> chunks_of_history;  // Only the encoding uses it.
};

// `state` is null if there is none. No chunk of it may have a later format than the header.
std::unique_ptr<Snapshot> with_header(SnapshotHeader header, Format format,
                                      std::unique_ptr<Snapshot> state);

// Takes a snapshot in, and changes nothing until `finish`.
class SnapshotIntake {
 public:
  explicit SnapshotIntake(StateMachine& machine) : machine_(machine) {}

  [[nodiscard]] bool add(ByteSpan chunk);
  [[nodiscard]] bool finish();

  // Empty until all of it has come.
  const std::optional<SnapshotHeader>& header() const { return header_; }

 private:
  bool add_to_header(ByteSpan chunk);

  StateMachine& machine_;
  std::optional<SnapshotHeader> begun_;
  std::vector<TermSpan> earlier_;  // Than those of that.
  std::optional<SnapshotHeader> header_;
  std::unique_ptr<Restoration> restoration_;
};

}  // namespace poolkv::consensus
