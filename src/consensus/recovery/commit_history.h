// If all of a group's voters come back on backups, they agree on a past that lacks acknowledged
// writes, and soon use its terms and indexes again. No master can tell, but the owners can: each
// remembers the latest entry that it has seen committed, and a log that lacks it must not lead.
#pragma once

#include "base/checksum.h"
#include "base/codec.h"
#include "base/sabotage.h"
#include "consensus/recovery/membership_history.h"

namespace poolkv {

// The proposals that one leader has committed so far. They are known by the first, which the state
// machine must make unique, since the leader of a false history may have the same term; and by the
// term span before, so that a false history never comes to have a later term span of the true one.
// All zero if there are none.
struct TermSpan {
  // With the next proposal that is committed, which may begin another.
  void go_on(Term entry_term, LogIndex index, ByteSpan entry) {
    if (term != entry_term) {
      const uint32_t checksum = crc32c(entry, crc32c(encode(*this)));
      term = entry_term;
      first = {index, raw(term) ^ (uint64_t{checksum} << 32)};
    }
    last = index;
  }

  friend bool operator==(const TermSpan&, const TermSpan&) = default;

  Term term{};
  ChangeId first;
  LogIndex last{};
};

// The term spans of one group's history, oldest first. None is dropped, since an owner may sleep
// through any number of leaders. But before format 12 a snapshot has only the latest. An earlier
// one cannot be told from that of another history, and so is not vouched for.
struct CommitHistory {
  static constexpr size_t kTermSpansInChunk = 8192;  // Of a snapshot.

  bool has(TermSpan seen) const {
    const TermSpan ours = term_span_at(seen.last);
    return (ours.first == seen.first && ours.last >= seen.last) ||
           (ours == TermSpan{} && term_spans.size() >= kTermSpansInChunk &&
            !enforced(Safeguard::kDoubtForgotten));
  }

  // Whether a log that ends at `index`, in `term`, with that term span, is how this history began.
  bool began_with(TermSpan theirs, Term term, LogIndex index) const {
    const TermSpan ours = term_span_at(index);
    const bool is_under_way = term == ours.term && theirs.last < ours.last;
    return theirs.first == ours.first && (theirs.last == ours.last || is_under_way);
  }

  // The last to have begun by then.
  TermSpan term_span_at(LogIndex index) const {
    const auto later = std::ranges::upper_bound(
        term_spans, index, {}, [](TermSpan term_span) { return term_span.first.index; });
    return later == term_spans.begin() ? TermSpan{} : *std::prev(later);
  }

  TermSpan newest() const { return term_spans.empty() ? TermSpan{} : term_spans.back(); }

  // As many as fill a chunk.
  CommitHistory latest() const {
    const auto tail = std::span(term_spans).last(std::min(term_spans.size(), kTermSpansInChunk));
    return {{tail.begin(), tail.end()}};
  }

  void add(Term term, LogIndex index, ByteSpan entry) {
    if (newest().term != term) {
      term_spans.push_back(newest());
    }
    term_spans.back().go_on(term, index, entry);
  }

  std::vector<TermSpan> term_spans;
};

// What one owner has seen of one group.
struct ObservedCommit {
  ChangeId change_id;  // The newest that any leader has shown.
  TermSpan term_span;
  // What `change_id` was when it last saw the term span. The term span may be of a false history,
  // so it says nothing against one with a later change of members.
  ChangeId term_span_after;
  Term term{};  // The highest in which the group has had a leader.
};

}  // namespace poolkv
