#include "transfer/tcp/pull_link.h"

#include "base/checksum.h"

namespace poolkv::transfer {
namespace {

// Small enough that the checksum finds the bytes still in the core's own cache.
constexpr size_t kBytesPerRead = 256 * kKiB;

// If the peer's end closes unheard in the midst of the handshake, ours has nothing left to send, so
// TCP never finds out. These are 8 s, by when a peer that runs has answered or closed the link.
// Sweeps are counted, and not time, so that a pause of our own proves nothing.
constexpr int kMostSweepsToConnect = 16;

// For bytes that were already on their way when their piece was abandoned.
MutableByteSpan wastebasket() {
  thread_local Bytes basket(64 * kKiB);
  return basket;
}

}  // namespace

PullLink::PullLink(Context& context, Listener& listener, Peer peer, Urgency lane)
    : Link(context, lane), listener_(listener), peer_(std::move(peer)) {
  append(Hello{.lane = lane, .lease = context.options.lease});
  append(Ping{});
}

void PullLink::ask(const Piece& piece) {
  bytes_awaited_ += piece.into.size();
  const std::lock_guard lock(inbox_mutex_);
  new_pieces_.push_back(piece);
}

void PullLink::abandon(PullId pull, PullResult why) {
  if (why == PullResult::kUnreachable) {
    clogs_.note_given_up();
  }
  const std::lock_guard lock(inbox_mutex_);
  abandoned_.emplace_back(pull, why);
}

void PullLink::send(Request request) {
  const std::lock_guard lock(inbox_mutex_);
  new_requests_.push_back(std::move(request));
}

void PullLink::retire() {
  is_retired_ = true;
  wake();
}

void PullLink::retire_if_clogged() {
  // An idle owner has thousands of links, and should not ask the kernel about each.
  const bool may_have_requests = Clock::now() - last_used() < context_.options.lease;
  const bool is_mute = is_connecting() && ++sweeps_connecting_ > kMostSweepsToConnect;
  if (is_mute || clogs_.is_clogged(is_within_chunk(), bytes_received_,
                                   may_have_requests ? send_progress() : std::nullopt)) {
    retire();
  }
}

void PullLink::flush() {
  last_used_ = Clock::now();
  write_now([this] {
    take_asks();
    const bool written = write_outbox() == Next::kAwaitInput;
    const std::lock_guard lock(inbox_mutex_);
    return written && abandoned_.empty();
  });
}

bool PullLink::prepare() {
  if (!std::exchange(has_dialled_, true)) {
    if (auto channel = Channel::dial(peer_, context_)) {
      open(std::move(*channel));
    }
  }
  take_abandoned();
  const Time now = Clock::now();
  if (now >= due_.load()) {
    Time due = Time::max();
    for (const auto& [ask, receipt] : receipts_) {
      due = std::min(due, receipt.deadline);
    }
    due_ = due;
  }
  return now < due_.load() && !is_retired_;
}

Link::Next PullLink::exchange() {
  send_asks();
  const Next after_writing = write_outbox();
  if (after_writing == Next::kClose) {
    return Next::kClose;
  }
  const Next after_reading = read_replies();
  return std::max({after_writing, after_reading, can_ask() ? Next::kMoreToDo : Next::kAwaitInput});
}

void PullLink::wind_up() {
  if (!std::exchange(has_closed_, true)) {
    listener_.on_closed(*this);
  }
  take_abandoned();
  for (const auto& [ask, receipt] : std::exchange(receipts_, {})) {
    listener_.on_piece_ended(*this, receipt.piece, PullResult::kUnreachable, 0);
  }
}

void PullLink::take_asks() {
  std::unique_lock lock(inbox_mutex_);
  for (const Piece& piece : new_pieces_) {
    const auto size = static_cast<uint32_t>(piece.into.size());
    const Time deadline = Clock::now() + transfer_lease(context_.options.lease, size);
    last_ask_ = successor(last_ask_);
    receipts_.emplace(last_ask_, Receipt{piece, deadline});
    due_ = std::min(due_.load(), deadline);
  }
  new_pieces_.clear();
  send_asks();
  for (const Request& request : new_requests_) {
    append(request);
  }
  new_requests_.clear();
  lock.unlock();
  set_busy(!receipts_.empty());
}

// The source closes a link that has too many asks open, so the rest of a burst waits here.
// The margin is for those that were given up here, and that a relay has yet to answer.
bool PullLink::can_ask() const {
  return last_sent_ask_ < last_ask_ && open_asks_ < kMaxOpenAsks / 4;
}

void PullLink::send_asks() {
  while (can_ask()) {
    last_sent_ask_ = successor(last_sent_ask_);
    if (const auto found = receipts_.find(last_sent_ask_); found != receipts_.end()) {
      const Piece& piece = found->second.piece;
      const auto size = static_cast<uint32_t>(piece.into.size());
      append(Ask{last_sent_ask_, piece.route, piece.offset, size});
      ++open_asks_;
    }
  }
}

void PullLink::take_abandoned() {
  std::unique_lock lock(inbox_mutex_);
  const auto abandoned = std::exchange(abandoned_, {});
  lock.unlock();
  take_asks();  // Second, so that every piece that these name is among the receipts.
  if (abandoned.empty()) {
    return;
  }
  const absl::flat_hash_map<PullId, PullResult> reasons(abandoned.begin(), abandoned.end());
  std::vector<std::pair<AskId, PullResult>> ending;
  for (const auto& [ask, receipt] : receipts_) {
    if (const auto reason = reasons.find(receipt.piece.pull); reason != reasons.end()) {
      ending.emplace_back(ask, reason->second);
    }
  }
  for (const auto& [ask, why] : ending) {
    end_piece(ask, why);
  }
}

Link::Next PullLink::read_replies() {
  for (size_t moved = 0; moved < kBytesPerTurn;) {
    const auto receipt = receipts_.find(chunk_ask_);
    MutableByteSpan body;
    if (chunk_left_ > 0) {
      body = receipt == receipts_.end()
                 ? wastebasket()
                 : receipt->second.piece.into.subspan(receipt->second.received);
      body = body.first(std::min({body.size(), size_t{chunk_left_}, kBytesPerRead}));
    }
    // The end of a chunk and the next reply take one system call.
    const MutableByteSpan next_reply =
        body.size() == chunk_left_ ? reader_.room() : MutableByteSpan();
    const auto count = channel_->read(body, next_reply);
    if (!count) {
      return Next::kClose;
    }
    if (*count == 0) {
      return Next::kAwaitInput;
    }
    last_heard_ = Clock::now();
    first_heard_ = std::min(first_heard_, last_heard_.load());
    moved += std::max<size_t>(*count, kKiB);

    body = body.first(std::min(*count, body.size()));
    reader_.received(*count - body.size());
    if (!body.empty()) {
      take_chunk_bytes(body);
    }
    if (reader_.room().empty()) {
      const auto reply = reader_.take(channel_->incoming_mac());
      if (!reply || !start_reply(*reply)) {
        return reject();
      }
    }
  }
  return Next::kMoreToDo;
}

bool PullLink::start_reply(const Reply& reply) {
  const auto receipt = receipts_.find(reply.ask);
  const bool is_awaited = receipt != receipts_.end();
  switch (reply.kind) {
    case ReplyKind::kPong:
      return true;
    case ReplyKind::kDeclined:
      if (is_awaited) {
        end_piece(reply.ask, PullResult::kDeclined);
      }
      return true;
    case ReplyKind::kChunk:
      if (reply.size > kMaxChunkBytes ||
          (is_awaited &&
           reply.size > receipt->second.piece.into.size() - receipt->second.received)) {
        return false;
      }
      chunk_ask_ = is_awaited ? reply.ask : AskId{};
      chunk_left_ = reply.size;
      take_chunk_bytes({});  // A value may be empty.
      return true;
  }
  return false;
}

void PullLink::take_chunk_bytes(ByteSpan bytes) {
  chunk_left_ -= bytes.size();
  bytes_received_ += bytes.size();
  context_.bytes_received += bytes.size();
  const auto found = receipts_.find(chunk_ask_);
  if (found == receipts_.end()) {
    return;
  }
  Receipt& receipt = found->second;
  receipt.checksum = crc32c(bytes, receipt.checksum);
  receipt.received += bytes.size();
  if (receipt.received == receipt.piece.into.size()) {
    const bool in_time = last_heard_.load() < receipt.deadline;
    end_piece(chunk_ask_, in_time ? PullResult::kComplete : PullResult::kUnreachable);
  }
}

void PullLink::end_piece(AskId ask, PullResult result) {
  const Receipt receipt = receipts_.extract(ask).mapped();
  set_busy(!receipts_.empty());
  bytes_awaited_ -= receipt.piece.into.size();
  if (ask <= last_sent_ask_) {
    --open_asks_;
    if (result != PullResult::kDeclined) {
      append(Done{ask});
    }
  }
  listener_.on_piece_ended(*this, receipt.piece, result, receipt.checksum);
}

}  // namespace poolkv::transfer
