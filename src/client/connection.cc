#include "client/connection.h"

#include <poolkv/client.h>

#include <filesystem>

#include "client/errors.h"

namespace poolkv::client {
namespace {

constexpr Duration kChoreInterval = 5ms;
constexpr Duration kRedialInterval = 50ms;
constexpr Duration kForever = 24h;

}  // namespace

Connection::Connection(std::string socket_path, Bell bell)
    : socket_path_(std::move(socket_path)), bell_(std::make_shared<Bell>(std::move(bell))) {}

Result<std::shared_ptr<Connection>> Connection::open(const std::string& socket_path,
                                                     Timeout timeout) {
  Result<Bell> bell = Bell::make();
  if (!bell) {
    return bell.error();
  }
  // The program may be in another folder by the time that the owner restarts.
  std::error_code ignored;
  const std::string path = std::filesystem::absolute(socket_path, ignored);
  const std::shared_ptr<Connection> connection(new Connection(path, *std::move(bell)),
                                               UnlessInherited());
  Deadline deadline(timeout);
  if (Result<> attached = connection->attach(deadline); !attached) {
    return attached.error();
  }
  auto thread = start_thread("poolkv-client", [self = connection.get()] { self->keep_attached(); });
  if (!thread) {
    connection->current_.load()->retire();
    return thread.error();
  }
  connection->thread_ = *std::move(thread);
  return connection;
}

Connection::~Connection() {
  closing_ = true;
  bell_->ring();
  if (thread_.joinable()) {
    thread_.join();
  }
}

Visit Connection::visit_if_connected() {
  Visit visit = try_visit();
  if (visit && visit->channel().is_closed()) {
    visit.reset();
  }
  return visit;
}

Result<Visit> Connection::visit(Deadline& deadline) {
  if (!birthplace_.is_this_process()) {
    return inherited_error();
  }
  Visit visit = visit_if_connected();
  const auto await_owner = [&](Duration longest) {
    std::unique_lock lock(mutex_);
    return attached_.wait_for(lock, longest,
                              [&] { return (visit = visit_if_connected()) != nullptr; });
  };
  if (visit || deadline.wait(await_owner)) {
    return visit;
  }
  const std::lock_guard lock(mutex_);
  return Error{ErrorCode::kRetry, "the owner has gone, and is not back yet: " + why_detached_};
}

Result<> Connection::attach(Deadline& deadline) {
  Result<Handover> handover = shake_hands(socket_path_, deadline);
  const std::lock_guard lock(mutex_);
  if (!handover) {
    why_detached_ = handover.error().message;
    return handover.error();
  }
  attachments_.push_back(Attachment::make(*std::move(handover), bell_));
  current_ = attachments_.back().get();
  why_detached_ = "it is starting, or waiting for its masters";
  attached_.notify_all();
  return {};
}

void Connection::keep_attached() {
  const Interruptible until_closed([this] { return closing_.load(); });
  for (bool attached = true; attached || !closing_;) {
    if (attached) {
      watch(*current_);
      current_.load()->retire();
    } else {
      bell_->silence();
      pollfd bell{bell_->fd(), POLLIN, 0};
      await_ready({&bell, 1}, kRedialInterval);
    }
    Deadline forever(kForever);
    attached = !closing_ && attach(forever);
  }
}

// Until the owner hangs up, or this side does.
void Connection::watch(Attachment& attachment) {
  std::array<pollfd, 2> files{
      {{attachment.channel().socket(), POLLIN, 0}, {bell_->fd(), POLLIN, 0}}};
  do {
    bell_->silence();
    if (closing_) {
      return;
    }
    await_ready(files, attachment.do_chores() ? kChoreInterval : kForever);
  } while (files[0].revents == 0);
}

}  // namespace poolkv::client
