// A snapshot, on disk or on its way to a follower, is a header and then the state machine's chunks.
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
};

// `state` is null if there is none. No chunk of it may have a later format than the header.
std::unique_ptr<Snapshot> with_header(const SnapshotHeader& header, Format format,
                                      std::unique_ptr<Snapshot> state);

// Takes a snapshot in, and changes nothing until `finish`.
class SnapshotIntake {
 public:
  explicit SnapshotIntake(StateMachine& machine) : machine_(machine) {}

  [[nodiscard]] bool add(ByteSpan chunk);
  [[nodiscard]] bool finish();

  // Empty before the first chunk.
  const std::optional<SnapshotHeader>& header() const { return header_; }

 private:
  StateMachine& machine_;
  std::optional<SnapshotHeader> header_;
  std::unique_ptr<Restoration> restoration_;
};

}  // namespace poolkv::consensus
