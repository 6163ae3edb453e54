#include "consensus/snapshot/snapshot_stream.h"

namespace poolkv::consensus {
namespace {

constexpr int kMaxStreams = 2;
constexpr uint32_t kChunksInFlight = 3;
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
      next_{.term = term, .stream = context.random.next()} {
  ++context_.snapshot_streams;
  fill_window(now);
}

void SnapshotSender::on_taken(const ChunkTaken& taken, Time now) {
  if (taken.stream == next_.stream && taken.number >= taken_ && taken.number < next_.number) {
    taken_ = taken.number + 1;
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
  while (snapshot_ && snapshot_->is_ready() && next_.number - taken_ < kChunksInFlight) {
    Chunk chunk = next_;
    ++next_.number;
    if (!snapshot_->next(chunk.bytes)) {
      chunk.is_end = true;
      chunk.bytes.clear();
      snapshot_.reset();
    }
    context_.peers.send(to_, {group_, std::move(chunk)});
  }
}

bool SnapshotReceiver::add(const Chunk& chunk) {
  if (chunk.stream != stream_ || chunk.number != next_++ || is_complete_) {
    return false;
  }
  is_complete_ = chunk.is_end;
  return is_complete_ ? intake_.header().has_value() : intake_.add(chunk.bytes);
}

}  // namespace poolkv::consensus
