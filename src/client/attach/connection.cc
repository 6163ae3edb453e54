#include "client/attach/connection.h"

#include <poolkv/client.h>

#include <filesystem>

#include "client/errors.h"

namespace poolkv::client {
namespace {

constexpr Duration kPeriodicTaskInterval = 5ms;
constexpr Duration kRedialInterval = 50ms;
constexpr Duration kForever = 24h;

}  // namespace

Connection::Connection(std::string socket_path, std::string namespace_name, EventFd event)
    : socket_path_(std::move(socket_path)),
      namespace_name_(std::move(namespace_name)),
      event_(std::make_shared<EventFd>(std::move(event))) {}

Result<std::shared_ptr<Connection>> Connection::open(const std::string& socket_path,
                                                     const ConnectOptions& options,
                                                     Timeout timeout) {
  Result<EventFd> event = EventFd::make();
  if (!event) {
    return event.error();
  }
  // The program may be in another folder by the time that the owner restarts.
  std::error_code ignored;
  const std::string path = std::filesystem::absolute(socket_path, ignored);
  const std::shared_ptr<Connection> connection(
      new Connection(path, options.namespace_name, *std::move(event)), UnlessInherited());
  Deadline deadline(timeout);
  return deadline.run([&]() -> Result<std::shared_ptr<Connection>> {
    if (Result<> attached = connection->attach(deadline); !attached) {
      return attached.error();
    }
    auto thread =
        start_thread("poolkv-client", [self = connection.get()] { self->keep_attached(); });
    if (!thread) {
      connection->current_.load()->retire();
      return thread.error();
    }
    connection->thread_ = *std::move(thread);
    return connection;
  });
}

Connection::~Connection() {
  closing_ = true;
  event_->signal();
  if (thread_.joinable()) {
    thread_.join();
  }
}

AttachmentGuard Connection::acquire_if_connected() {
  AttachmentGuard guard = try_acquire();
  if (guard && guard->channel().is_closed()) {
    guard.reset();
  }
  return guard;
}

Result<AttachmentGuard> Connection::acquire(Deadline& deadline) {
  if (!fork_guard_.is_this_process()) {
    return inherited_error();
  }
  AttachmentGuard guard = acquire_if_connected();
  const auto await_owner = [&](Duration longest) {
    std::unique_lock lock(mutex_);
    return attached_.wait_for(lock, longest,
                              [&] { return (guard = acquire_if_connected()) != nullptr; });
  };
  if (guard || deadline.wait(await_owner)) {
    return guard;
  }
  const std::lock_guard lock(mutex_);
  return Error{ErrorCode::kRetry, "the owner has gone, and is not back yet: " + why_detached_};
}

Result<std::shared_ptr<Attachment>> Connection::new_attachment(Deadline& deadline) {
  Result<Handover> handover = shake_hands(socket_path_, deadline);
  if (!handover) {
    return handover.error();
  }
  std::shared_ptr<Attachment> attachment = Attachment::make(*std::move(handover), current_, event_);
  if (namespace_name_.empty()) {
    return attachment;
  }
  if (const Result<> opened = attachment->open_namespace(namespace_name_, deadline); !opened) {
    attachment->retire();
    return opened.error();
  }
  return attachment;
}

Result<> Connection::attach(Deadline& deadline) {
  Result<std::shared_ptr<Attachment>> attachment = new_attachment(deadline);
  const std::lock_guard lock(mutex_);
  if (!attachment) {
    why_detached_ = attachment.error().message;
    return attachment.error();
  }
  attachments_.push_back(*std::move(attachment));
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
      event_->clear();
      pollfd event{event_->fd(), POLLIN, 0};
      await_ready({&event, 1}, kRedialInterval);
    }
    Deadline forever(kForever);
    attached = !closing_ && attach(forever);
  }
}

void Connection::start_tending(Tended& call) {
  const std::lock_guard lock(tended_mutex_);
  tended_.insert(&call);
  event_->signal();
}

void Connection::stop_tending(Tended& call) {
  const std::lock_guard lock(tended_mutex_);
  tended_.erase(&call);
}

bool Connection::tend_calls() {
  const std::lock_guard lock(tended_mutex_);
  std::erase_if(tended_, [](Tended* call) { return !call->tend(); });
  return !tended_.empty();
}

// Until the owner hangs up, or this side does.
void Connection::watch(Attachment& attachment) {
  std::array<pollfd, 2> files{
      {{attachment.channel().socket(), POLLRDHUP, 0}, {event_->fd(), POLLIN, 0}}};
  do {
    event_->clear();
    if (closing_) {
      return;
    }
    const bool is_tending = tend_calls();
    await_ready(files,
                attachment.do_periodic_tasks() || is_tending ? kPeriodicTaskInterval : kForever);
  } while (files[0].revents == 0);
}

}  // namespace poolkv::client
