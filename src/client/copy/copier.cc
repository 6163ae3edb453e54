#include "client/copy/copier.h"

#include <algorithm>

#include "client/errors.h"

namespace poolkv::client {
namespace {

// Below this, hearing of each arrival costs more than the overlap gains.
constexpr size_t kLeastBytesToCopyEarly = 2 * kMiB;

// Their pauses come to 12 ms. Views that fill the budget for longer are the caller's own, and not
// those of other threads' copies.
constexpr int kMostIdleRounds = 5;

size_t room_in(const Scatter& buffers) {
  size_t room = 0;
  for (const MutableByteSpan buffer : buffers) {
    room += buffer.size();
  }
  return room;
}

// The parts of `buffers` that a value of `size` bytes fills.
Scatter first_bytes(const Scatter& buffers, size_t size) {
  Scatter pieces;
  for (const MutableByteSpan buffer : buffers) {
    if (const size_t length = std::min(size, buffer.size()); length > 0) {
      pieces.push_back(buffer.first(length));
      size -= length;
    }
  }
  return pieces;
}

}  // namespace

std::vector<Finding> Copier::read(std::span<const size_t> indexes) {
  const ViewTaker taker{.take = [&](std::span<Finding> findings) { copy(findings, indexes); },
                        .options = {.wants_arrivals = is_worth_overlapping(indexes),
                                    .may_overdraw = idle_rounds_ > kMostIdleRounds}};
  return look_up(connection_, pick(keys_, indexes), want_, deadline_, taker);
}

bool Copier::should_ask_again(bool made_progress, bool is_beyond_budget) {
  idle_rounds_ += made_progress ? 0 : 1;
  return client::should_ask_again(made_progress, is_beyond_budget, deadline_);
}

void Copier::note_delivered(size_t index) const {
  if (was_local_[index] && *results_[index]) {
    count_local_copy();
  }
}

bool Copier::is_worth_overlapping(std::span<const size_t> indexes) const {
  size_t room = 0;
  for (const size_t index : indexes) {
    room += room_in(buffers_[index]);
  }
  return indexes.size() > 1 && room >= kLeastBytesToCopyEarly;
}

// All the views that are at hand go together, so that the threads can share them.
void Copier::copy(std::span<Finding> findings, std::span<const size_t> indexes) {
  struct Planned {
    View view;
    size_t index;
    size_t end_of_chunks;
  };
  std::vector<Planned> values;
  std::vector<Chunk> chunks;
  for (size_t i = 0; i < findings.size(); ++i) {
    const size_t index = indexes[i];
    if (findings[i].view && !results_[index] && index < end_) {
      results_[index] = plan(findings[i].view->bytes(), buffers_[index], chunks);
      was_local_[index] = findings[i].view->was_local();
      values.push_back({*std::move(findings[i].view), index, chunks.size()});
      end_ = want_ == Want::kPrefix && !*results_[index] ? index : end_;
    }
    findings[i].view.reset();
  }
  const Time began = Clock::now();
  connection_.copy_threads().copy(chunks, deadline_);
  deadline_.stopwatch().note_copy(began);

  size_t chunk = 0;
  for (const Planned& value : values) {
    const auto own = std::span(chunks).subspan(chunk, value.end_of_chunks - chunk);
    if (!std::ranges::all_of(own, &Chunk::is_copied)) {
      results_[value.index] = late_copy_error(ErrorCode::kRetry);
    } else if (*results_[value.index] && !Attachment::verify(value.view, checksum_of(own))) {
      results_[value.index] = damaged_copy_error();
    }
    chunk = value.end_of_chunks;
  }
}

Result<size_t> Copier::plan(ByteSpan value, const Scatter& buffers, std::vector<Chunk>& chunks) {
  if (const size_t room = room_in(buffers); value.size() > room) {
    return Error{ErrorCode::kInvalidArgument, "the value has " + std::to_string(value.size()) +
                                                  " bytes, and its buffers only " +
                                                  std::to_string(room) + "; give larger ones"};
  }
  const Scatter pieces = first_bytes(buffers, value.size());
  if (!claim(pieces)) {
    return Error{ErrorCode::kInvalidArgument,
                 "the value's buffers overlap others of this call; give each byte its own place"};
  }
  ByteSpan rest = value;
  for (const MutableByteSpan piece : pieces) {
    add_chunks(rest.first(piece.size()), piece.data(), chunks);
    rest = rest.subspan(piece.size());
  }
  return value.size();
}

// False if writing there would spoil bytes that this call delivers.
bool Copier::claim(const Scatter& pieces) {
  for (size_t i = 0; i < pieces.size(); ++i) {
    const auto after = written_.lower_bound(pieces[i].data() + pieces[i].size());
    if (after != written_.begin() &&
        std::prev(after)->first + std::prev(after)->second > pieces[i].data()) {
      for (const MutableByteSpan claimed : std::span(pieces).first(i)) {
        written_.erase(claimed.data());
      }
      return false;
    }
    written_.emplace_hint(after, pieces[i].data(), pieces[i].size());
  }
  return true;
}

}  // namespace poolkv::client
