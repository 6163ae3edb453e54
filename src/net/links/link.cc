#include "net/links/link.h"

#include <sys/socket.h>

#include "base/reuse.h"
#include "net/io/socket.h"

namespace poolkv::net {
namespace {

constexpr size_t kMaxBacklogBytes = 2 * kMaxFrameBytes;

// Past this, a busy link lets the others have their turn.
constexpr size_t kReadBytesPerRound = 256 * kKiB;

}  // namespace

Link::Link(Stream stream, Side side)
    : stream_(std::move(stream)),
      stage_(side == Side::kDialer ? Stage::kConnecting : Stage::kShakingHands) {
  resend_promptly(fd());
}

void Link::watch_on(EventLoop& loop, EventLoop::Handler handler) {
  const std::lock_guard lock(mutex_);
  loop_ = &loop;
  loop.watch(fd(), awaited_, std::move(handler));
}

void Link::send(ByteSpan payload) {
  const std::lock_guard lock(mutex_);
  if (failure_) {
    return;
  }
  const size_t waiting = outgoing_.size() - written_;
  if (payload.size() > kMaxFrameBytes || waiting + payload.size() > kMaxBacklogBytes) {
    fail_locked({ErrorCode::kSystem, "the other side does not keep up with what it is sent"});
    return;
  }
  append_frame(payload, outgoing_);
  spoke_ = true;
  if (stage_ == Stage::kOpen && waiting == 0) {
    flush();
  }
}

size_t Link::backlog() {
  const std::lock_guard lock(mutex_);
  return outgoing_.size() - written_;
}

bool Link::take_spoke() {
  const std::lock_guard lock(mutex_);
  return std::exchange(spoke_, false);
}

bool Link::has_fallen_behind() {
  const SendProgress progress = send_progress(fd());
  return progress.delivered < std::exchange(due_bytes_, progress.accepted);
}

Result<> Link::advance(uint32_t epoll_events) {
  const std::lock_guard lock(mutex_);
  if (failure_) {
    return *failure_;
  }
  if (stage_ != Stage::kOpen) {
    return open(epoll_events);
  }
  if ((epoll_events & EPOLLOUT) != 0) {
    flush();
  }
  unfinished_read_ = false;
  return epoll_events == EPOLLOUT ? Result<>() : read_some();
}

Result<> Link::open(uint32_t epoll_events) {
  if (stage_ == Stage::kConnecting) {
    if (auto connected = connect_result(fd()); !connected || (epoll_events & EPOLLOUT) == 0) {
      return connected;
    }
    stage_ = Stage::kShakingHands;
  }
  const Result<uint32_t> needed = stream_.handshake();
  if (!needed) {
    return needed.error();
  }
  if (*needed != 0) {
    wait_for(*needed);
    return {};
  }
  stage_ = Stage::kOpen;
  stream_.keep_encryption();
  flush();
  return {};
}

Result<> Link::read_some() {
  for (size_t total = 0; total == 0 || stream_.has_buffered_input();) {
    const Result<size_t> size = stream_.read(reader_.space());
    if (!size) {
      return size.error();
    }
    if (*size == 0) {
      break;
    }
    reader_.filled(*size);
    heard_ = true;
    total += *size;
    if (total >= kReadBytesPerRound && stream_.has_buffered_input()) {
      unfinished_read_ = true;
      break;
    }
  }
  return {};
}

void Link::flush() {
  if (written_ < outgoing_.size()) {
    const Result<size_t> size = stream_.write(std::span(outgoing_).subspan(written_));
    if (!size) {
      fail_locked(size.error());
      return;
    }
    written_ += *size;
  }
  if (written_ >= outgoing_.size() / 2) {
    outgoing_.erase(outgoing_.begin(), outgoing_.begin() + std::exchange(written_, 0));
  }
  if (outgoing_.empty()) {
    clear_for_reuse(outgoing_);
  }
  wait_for(outgoing_.empty() ? EPOLLIN : EPOLLIN | EPOLLOUT);
}

void Link::wait_for(uint32_t epoll_events) {
  if (std::exchange(awaited_, epoll_events) != epoll_events) {
    loop_->rewatch(fd(), epoll_events);
  }
}

void Link::fail(Error reason) {
  const std::lock_guard lock(mutex_);
  fail_locked(std::move(reason));
}

void Link::fail_locked(Error reason) {
  if (!failure_) {
    failure_ = std::move(reason);
    shutdown(fd(), SHUT_RDWR);
  }
}

}  // namespace poolkv::net
