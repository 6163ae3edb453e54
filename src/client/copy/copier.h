#pragma once

#include <map>

#include "client/read/lookup.h"

namespace poolkv::client {

// Reads values into the caller's buffers, and copies each as it arrives, in any order.
//
// Each key's buffers are written once, from one view, and that decides the key's result. A second
// look could find another put's value. Only bytes that match their checksum count as read.
class Copier {
 public:
  Copier(Connection& connection, Keys keys, std::span<const Scatter> buffers, Want want,
         Deadline& deadline)
      : connection_(connection),
        keys_(keys),
        buffers_(buffers),
        want_(want),
        deadline_(deadline),
        results_(keys.size()),
        was_local_(keys.size()) {}

  // Looks up at most protocol::kMaxBatchKeys of the keys, and copies what it finds. The findings
  // have no views left.
  std::vector<Finding> read(std::span<const size_t> indexes);
  // After a round in which some value did not fit the budget.
  bool should_ask_again(bool made_progress, bool is_beyond_budget);
  // The value's size, or why it is not in its buffers. Empty unless the key has had a view.
  const std::optional<Result<size_t>>& result(size_t index) const { return results_[index]; }
  // The caller gets this value. One beyond the end of a prefix may have been copied for nothing.
  void note_delivered(size_t index) const;

 private:
  bool is_worth_overlapping(std::span<const size_t> indexes) const;
  void copy(std::span<Finding> findings, std::span<const size_t> indexes);
  Result<size_t> plan(ByteSpan value, const Scatter& buffers, std::vector<Chunk>& chunks);
  bool claim(const Scatter& pieces);

  Connection& connection_;
  const Keys keys_;
  const std::span<const Scatter> buffers_;
  const Want want_;
  Deadline& deadline_;
  std::vector<std::optional<Result<size_t>>> results_;
  std::vector<bool> was_local_;
  std::map<const std::byte*, size_t> written_;  // Starts and lengths, in the caller's memory.
  size_t end_ = SIZE_MAX;                       // A prefix cannot go beyond this key.
  int idle_rounds_ = 0;
};

}  // namespace poolkv::client
