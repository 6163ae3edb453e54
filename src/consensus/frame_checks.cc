#include "consensus/frame_checks.h"

#include "base/format_mark.h"
#include "base/overloaded.h"
#include "consensus/membership/possible_members.h"

namespace poolkv::consensus {
namespace {

// No term or index gets this far, and none below it can be counted up until it wraps round.
constexpr uint64_t kCountLimit = uint64_t{1} << 62;

bool is_countable(auto number) {
  return raw(number) < kCountLimit;
}

bool is_countable(EntryId id) {
  return is_countable(id.term) && is_countable(id.index);
}

// Whether a log can have an entry or a snapshot with that id, by that term.
bool is_in_a_log(EntryId id, Term term) {
  return id.term >= kFoundation.term && id.term <= term && id.index >= kFoundation.index &&
         is_countable(id);
}

bool is_log_summary(const LogSummary& log) {
  return is_countable(log.term) && is_countable(log.last) && is_countable(log.applied) &&
         log.voters.size() <= kMostVoters && log.next_voters.size() <= kMostVoters;
}

bool is_member_change(ByteSpan data) {
  const auto change = decode<MemberChange>(data);
  return change && is_of_a_master(change->master) &&
         (change->role == Role::kVoter || change->role == Role::kLearner ||
          change->role == Role::kNone);
}

bool has_consecutive_entries(const RaftMessage& append) {
  EntryId previous = append.log;
  for (const Entry& entry : append.entries) {
    if (entry.id.index != successor(previous.index) || entry.id.term < previous.term) {
      return false;
    }
    previous = entry.id;
  }
  return is_in_a_log(append.log, append.term) && is_in_a_log(previous, append.term);
}

bool is_raft_message(const RaftMessage& message, const Envelope& envelope) {
  if (message.from != envelope.from || message.to != envelope.to || message.term == Term{} ||
      !is_countable(message.term) || !is_countable(message.log)) {
    return false;
  }
  // Raft would read the mark of a handover, in a heartbeat's reply, as a number of its own.
  if (message.ends_handover && message.type != RaftType::kVote) {
    return false;
  }
  switch (message.type) {
    case RaftType::kAppend:
      return has_consecutive_entries(message);
    case RaftType::kAppendReply:
    case RaftType::kVote:
    case RaftType::kVoteReply:
    case RaftType::kHeartbeat:
    case RaftType::kHeartbeatReply:
    case RaftType::kTimeoutNow:
    case RaftType::kPreVote:
    case RaftType::kPreVoteReply:
      return message.entries.empty();
    default:
      return false;
  }
}

}  // namespace

bool is_well_formed(const FrameHeader& header) {
  return std::ranges::all_of(header.runs, is_of_a_master, &Run::master);
}

bool is_well_formed(const Message& message, const Envelope& envelope,
                    const Application& application) {
  const auto can_be_applied = [&](const Entry& entry) {
    if (entry.changes_members) {
      return is_member_change(entry.data);
    }
    return entry.data.empty() || (format_of(entry.data) <= envelope.format &&
                                  application.can_apply(message.group, entry.data));
  };
  const Overloaded check{
      [&](const RaftMessage& raft) {
        return is_raft_message(raft, envelope) && std::ranges::all_of(raft.entries, can_be_applied);
      },
      [](const Admit& admit) { return is_countable(admit.marker); },
      [](const Answer& answer) { return is_log_summary(answer.summary); },
      [](const Dismiss& dismiss) { return is_log_summary(dismiss.summary); },
      [](const Promise& promise) { return promise.lagging_replicas.size() <= kMostMembers; },
      [](const auto& /*other*/) { return true; },
  };
  return application.may_have(message.group) && std::visit(check, message.body);
}

bool is_well_formed(const SnapshotHeader& header, Term term) {
  return !header.is_farewell && header.term <= term && is_in_a_log(header.last, term) &&
         can_be_a_group(header.membership);
}

}  // namespace poolkv::consensus
