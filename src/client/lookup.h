// The step that all reads share: local hits first, then one request to the owner for the rest.
#pragma once

#include "client/connection.h"

namespace poolkv::client {

enum class Want {
  kEach,      // A view of every value.
  kPrefix,    // Views, up to the first key that cannot be had.
  kPresence,  // Whether each key has a value.
  kCopies,    // The same, and whether that has all its copies, which only its shard knows.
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

  bool is_present() const { return !error && is_found(status); }
};

// Something to do while the owner works on a request. False if there is nothing just now.
using Meanwhile = std::function<bool(Attachment&)>;

// For at most protocol::kMaxBatchKeys. Starts again with the next owner if this one ends.
std::vector<Finding> look_up(Connection& connection, Keys keys, Want want, Deadline& deadline,
                             const Meanwhile& meanwhile = {});

// The part of a batch, from `first` on, that fits one request.
template <class T>
std::span<T> batch_at(std::span<T> all, size_t first) {
  return all.subspan(first, std::min(all.size() - first, protocol::kMaxBatchKeys));
}

// Calls `take` with the finding for each key, in order, until it returns false.
template <class Take>
void for_each_finding(Connection& connection, Keys keys, Want want, Deadline& deadline, Take take,
                      const Meanwhile& meanwhile = {}) {
  for (size_t first = 0; first < keys.size(); first += protocol::kMaxBatchKeys) {
    for (Finding& finding : look_up(connection, batch_at(keys, first), want, deadline, meanwhile)) {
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
