// The step that all reads share: local hits first, then one request to the owner for the rest.
#pragma once

#include "client/attach/connection.h"

namespace poolkv::client {

enum class Want {
  kEach,      // A view of every value.
  kPrefix,    // Views, up to the first key that cannot be had.
  kPresence,  // Whether each key has a value.
  // As kPresence, but a key that is unsettled is not waited for.
  kUsable,
  kUsablePrefix,  // Up to the first key that is not.
};

struct Finding {
  protocol::ReadStatus status = protocol::ReadStatus::kSkipped;
  std::optional<View> view;
  std::optional<Error> error;     // There is no answer for this key.
  bool merely_late = false;       // The error is only that the time was too short.
  bool is_beyond_budget = false;  // It did not fit, though the request had the whole budget.
  bool is_verified = false;       // The view's bytes have matched their checksum during this call.

  bool is_present() const { return !error && is_found(status); }
  bool is_open() const { return status == protocol::ReadStatus::kSkipped && !error; }
};

// Settles the open findings that are local hits, and asks the owner about the rest in one request.
class Inquiry {
 public:
  struct Options {
    bool wants_arrivals = false;
    // If set, the owner brings about one value of so many bytes beyond the budget. It leases that
    // only if the index cannot show it.
    std::optional<size_t> overdraft;
    protocol::Direct direct{};
  };

  Inquiry(AttachmentGuard owner, Keys keys, Want want, Options options, Deadline& deadline,
          std::span<Finding> findings);

  bool has_asked() const { return call_.has_value(); }
  bool has_asked_for_several() const { return call_ && asked_.size() > 1; }
  bool awaits_answer() const { return call_ && !call_->is_answered(); }
  // Waits for blocks to arrive ahead of the answer, and gives their findings views. Those may be
  // taken out. False once `finish` would not wait.
  bool await_arrivals();
  // Until the answer comes, verifies those of its blocks that are at hand already, as they may be
  // beyond a gap in a prefix. It keeps none of them, since the gap may need their room.
  void verify_ahead(SharedChecksums& checksums);
  // Waits for the answer, which brings new views in place of those. False if some findings are
  // still open, and should be asked for again. Once only.
  bool finish();

  // Those that the arrivals or the answer have brought since the last time.
  std::vector<BorrowedLinks> take_loans();
  Finding& finding_at(size_t position) const { return *asked_.at(position); }
  Attachment& owner() const { return *owner_; }

 private:
  struct VerifiedBytes {
    const std::byte* start = nullptr;
    size_t size = 0;
    Checksum checksum;

    static VerifiedBytes of(const View& view);
    bool operator==(const VerifiedBytes&) const = default;
  };

  const AttachmentGuard owner_;
  const Want want_;
  const uint64_t overdraft_;
  const bool takes_loans_;
  Deadline& deadline_;
  // For each key of the request.
  std::vector<Digest> digests_;
  std::vector<Finding*> asked_;
  std::vector<bool> was_local_;
  std::vector<VerifiedBytes> verified_ahead_;  // For as many as there was time for.

  uint64_t budget_ = 0;
  Time sent_;
  std::optional<Call> call_;
  bool was_woken_ = false;
};

// Takes the views and the loans that are at hand after each round, so that the next has their room.
// The views are not verified yet.
struct ViewTaker {
  std::function<void(std::span<Finding>, Inquiry&)> take;
  Inquiry::Options options;  // With arrivals, also while the owner works on the rest.
};

// Open, but for those of invalid keys.
std::vector<Finding> open_findings(Keys keys);
void fail_open_findings(std::span<Finding> findings, const Error& error);
// `look_up`, for the findings that are still open.
void settle_findings(Connection& connection, Keys keys, Want want, Deadline& deadline,
                     const ViewTaker& taker, std::span<Finding> findings);

// For at most protocol::kMaxBatchKeys. Starts again with the next owner if this one ends.
std::vector<Finding> look_up(Connection& connection, Keys keys, Want want, Deadline& deadline,
                             const ViewTaker& taker = {});

// A prefix that stops here is a good answer, unless it is empty and something is wrong.
Result<> check_end_of_prefix(const Finding& end, size_t length);
// Whether to ask again for a value that did not fit the budget. Waiting helps only while other
// views hold some of it.
bool should_ask_again(bool made_progress, bool is_beyond_budget, Deadline& deadline);

// The part of a batch, from `first` on, that fits one request.
template <class T>
std::span<T> batch_at(std::span<T> all, size_t first) {
  return all.subspan(first, std::min(all.size() - first, protocol::kMaxBatchKeys));
}

// Calls `take` with the finding for each key, in order, until it returns false.
template <class Take>
void for_each_finding(Connection& connection, Keys keys, Want want, Deadline& deadline, Take take) {
  for (size_t first = 0; first < keys.size(); first += protocol::kMaxBatchKeys) {
    for (Finding& finding : look_up(connection, batch_at(keys, first), want, deadline)) {
      if (!take(finding)) {
        return;
      }
    }
  }
}

template <class T>
std::vector<T> pick(std::span<const T> all, std::span<const size_t> indexes) {
  std::vector<T> some;
  some.reserve(indexes.size());
  for (const size_t index : indexes) {
    some.push_back(all[index]);
  }
  return some;
}

}  // namespace poolkv::client
