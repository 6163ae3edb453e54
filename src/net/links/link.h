#pragma once

#include "net/io/event_loop.h"
#include "net/links/frame.h"
#include "net/tls/stream.h"

namespace poolkv::net {

// One connection of a `Links`: frames in and out of a stream. `send` is for any thread, and the
// rest for that of the loop that watches it.
class Link {
 public:
  Link(Stream stream, Side side);

  // Before anything else, and again once an earlier loop has unwatched it.
  void watch_on(EventLoop& loop, EventLoop::Handler handler);

  int fd() const { return stream_.fd(); }
  bool peer_may_act_as(Role role) const { return stream_.peer_may_act_as(role); }

  void send(ByteSpan payload);
  size_t backlog();

  // Acts on the socket's events: connects, shakes hands, writes, and reads a bounded amount.
  Result<> advance(uint32_t epoll_events);

  // True if `advance` left input behind that epoll knows nothing of.
  bool has_unfinished_read() const { return unfinished_read_; }
  bool is_connecting() const { return stage_ == Stage::kConnecting; }

  // See FrameReader::next.
  Result<std::optional<ByteSpan>> next_frame(size_t max_bytes) { return reader_.next(max_bytes); }

  // Whether any bytes have come, or been sent, since the last call.
  bool take_heard() { return std::exchange(heard_, false); }
  bool take_spoke();

  // Whether some bytes that were in the socket at the last call are still there.
  bool has_fallen_behind();

  // Sends do nothing from now on, and the loop is told of a hang-up. The first reason stands.
  void fail(Error reason);

 private:
  enum class Stage : uint8_t { kConnecting, kShakingHands, kOpen };

  // These need the mutex.
  Result<> open(uint32_t epoll_events);
  Result<> read_some();
  void flush();
  void wait_for(uint32_t epoll_events);
  void fail_locked(Error reason);

  FrameReader reader_;
  bool heard_ = false;
  uint64_t due_bytes_ = 0;
  bool unfinished_read_ = false;

  std::mutex mutex_;
  EventLoop* loop_ = nullptr;
  Stream stream_;
  Stage stage_;
  uint32_t awaited_ = EPOLLIN | EPOLLOUT;
  Bytes outgoing_;
  size_t written_ = 0;
  bool spoke_ = false;
  std::optional<Error> failure_;
};

}  // namespace poolkv::net
