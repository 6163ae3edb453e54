#include "consensus/snapshot/snapshot_stream.h"

#include "consensus/frame_checks.h"

namespace poolkv::consensus {
namespace {

constexpr int kMaxStreams = 2;
constexpr size_t kPieceBytes = 16 * kKiB;
constexpr size_t kFirstWindow = 2;
constexpr size_t kLargestWindow = 48;
constexpr size_t kWindowOfWholeChunks = 3;  // Before format 12.
// The window shrinks while pieces take longer. A link whose queue is some seconds long is ended.
constexpr Duration kLongestQueue = 1s;
constexpr size_t kLargestChunk = 64 * kMiB;
// A stream may go without headway for the first in any case, and never for more than the second.
constexpr Duration kLeastPatience = 1s;
constexpr Duration kLongestSilence = 10s;

}  // namespace

bool SnapshotSender::has_room(const Context& context) {
  return context.snapshot_streams < kMaxStreams;
}

SnapshotSender::SnapshotSender(Context& context, GroupId group, Term term, MasterId to,
                               std::unique_ptr<Snapshot> snapshot, Time now)
    : context_(context),
      group_(group),
      to_(to),
      snapshot_(std::move(snapshot)),
      next_{.term = term, .stream = context.random.next()},
      window_(kFirstWindow) {
  ++context_.snapshot_streams;
  fill_window(now);
}

void SnapshotSender::on_taken(const ChunkTaken& taken, Time now) {
  if (taken.stream == next_.stream && taken.number >= taken_ && taken.number < next_.number) {
    for (; taken_ <= taken.number; ++taken_) {
      const bool was_quick = now - sent_at_.front() < kLongestQueue;
      window_ = std::clamp<size_t>(was_quick ? window_ + 1 : window_ - 1, 1, kLargestWindow);
      sent_at_.pop_front();
    }
    last_headway_ = now;
    fill_window(now);
  }
}

// A link keeps its order. So until a later beat is answered, the chunks may still be on their way,
// and to begin again would only put more in the same queue.
bool SnapshotSender::has_failed(Time answered, Time now) const {
  if (now - last_headway_ <= kLeastPatience) {
    return false;
  }
  return answered > last_headway_ || !contains(context_.network.connected(), to_) ||
         now - last_headway_ > kLongestSilence;
}

void SnapshotSender::fill_window(Time now) {
  if (next_.number == 0) {
    last_headway_ = now;  // The wait for the state machine is not the follower's fault.
  }
  const size_t window = context_.log.format() >= Format::k12 ? window_ : kWindowOfWholeChunks;
  while (snapshot_ && snapshot_->is_ready() && sent_at_.size() < window) {
    context_.peers.send(to_, {group_, cut_piece()});
    sent_at_.push_back(now);
  }
}

Chunk SnapshotSender::cut_piece() {
  Chunk piece = next_;
  ++next_.number;
  if (unsent_.empty()) {
    if (!snapshot_->next(chunk_)) {
      snapshot_.reset();
      piece.is_end = true;
      return piece;
    }
    unsent_ = chunk_;
  }
  piece.is_continued = unsent_.size() > kPieceBytes && context_.log.format() >= Format::k12;
  const ByteSpan bytes = *piece.is_continued ? unsent_.first(kPieceBytes) : unsent_;
  piece.bytes.assign(bytes.begin(), bytes.end());
  unsent_ = unsent_.subspan(bytes.size());
  return piece;
}

bool SnapshotReceiver::add(const Chunk& chunk) {
  if (chunk.stream != stream_ || chunk.number != next_++ || is_complete_) {
    return false;
  }
  is_complete_ = chunk.is_end;
  if (is_complete_) {
    return intake_.header() && is_well_formed(*intake_.header(), term_) && pieces_.empty();
  }
  pieces_.insert(pieces_.end(), chunk.bytes.begin(), chunk.bytes.end());
  return *chunk.is_continued ? pieces_.size() < kLargestChunk
                             : intake_.add(std::exchange(pieces_, {}));
}

}  // namespace poolkv::consensus
