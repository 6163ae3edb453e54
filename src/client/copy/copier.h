#pragma once

#include <deque>
#include <map>
#include <variant>

#include "client/copy/direct_read.h"
#include "client/read/lookup.h"

namespace poolkv::client {

// The caller's buffers, as a list with an entry for each key, or as a function that makes them.
using Destination = std::variant<std::span<const Scatter>, const BuffersFor*>;

// Reads values into the caller's buffers, in any order: from views, on links that are lent, or
// with no lease at all if the caller's views leave no budget for one.
//
// A key's first view decides its result, and so does a direct read that brings the value. One that
// does not is made again. Only bytes that match their checksum count as read.
class Copier {
 public:
  Copier(Connection& connection, Keys keys, Destination destination, Want want, Deadline& deadline)
      : connection_(connection),
        keys_(keys),
        destination_(destination),
        want_(want),
        deadline_(deadline),
        results_(keys.size()),
        was_local_(keys.size()) {}

  // Looks up at most protocol::kMaxBatchKeys of the keys, and copies what it finds. The findings
  // have no views left.
  std::vector<Finding> read(std::span<const size_t> indexes);
  // After a round in which some value did not fit the budget.
  bool should_ask_again(bool made_progress, bool is_beyond_budget);
  // The value's size, or why it is not in its buffers. Empty until that is decided.
  const std::optional<Result<size_t>>& result(size_t index) const { return results_[index]; }
  // The caller gets this value. One beyond the end of a prefix may have been copied for nothing.
  void note_delivered(size_t index) const;

 private:
  // A value that is at hand, in one of the three ways.
  struct Source {
    size_t index = 0;
    std::optional<View> view;
    DirectRead::Value* direct = nullptr;
    std::optional<Unleased> unleased;
    Scatter room;  // Unless direct.
    size_t first_chunk = 0;
    size_t chunks = 0;

    ByteSpan bytes() const { return view ? view->bytes() : unleased->bytes; }  // Unless direct.
  };

  using Ways = std::span<const protocol::Direct>;

  std::vector<Finding> read_in_turn(std::span<const size_t> indexes, Ways ways);
  // Goes on with the keys that earlier ways have left to these.
  void try_ways(std::span<const size_t> indexes, Ways ways, std::span<Finding> findings);
  std::vector<Finding> read_once(std::span<const size_t> indexes, Ways ways);  // In the first.
  void copy_unleased(std::span<const size_t> indexes, std::span<Finding> findings);
  void settle_unleased(Attachment& owner, const Source& source, std::span<const Chunk> chunks);
  std::optional<size_t> overdraft_wanted(std::span<const size_t> indexes) const;
  bool is_worth_overlapping(std::span<const size_t> indexes) const;
  // Returns the indexes of the values that their loans did not bring.
  std::vector<size_t> take(std::span<Finding> findings, std::span<const size_t> indexes,
                           Inquiry& inquiry);
  bool plan(Source& source, std::vector<Chunk>& chunks);  // False if it is of no use.
  void fill(std::deque<DirectRead>& reads, std::span<Chunk> chunks);
  void settle(const Source& source, std::span<const Chunk> chunks);
  size_t room_for(size_t index) const;  // At most.
  Result<Scatter> claim_room(size_t index, size_t size);
  bool claim(const Scatter& pieces);
  void release(std::span<const MutableByteSpan> pieces);

  Connection& connection_;
  const Keys keys_;
  const Destination destination_;
  const Want want_;
  Deadline& deadline_;
  std::vector<std::optional<Result<size_t>>> results_;
  std::vector<bool> was_local_;
  std::map<const std::byte*, size_t> written_;  // Starts and lengths, in the caller's memory.
  size_t end_ = SIZE_MAX;                       // A prefix cannot go beyond this key.
  int idle_rounds_ = 0;
  bool was_declined_ = false;
};

}  // namespace poolkv::client
