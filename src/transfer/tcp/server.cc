#include "transfer/tcp/server.h"

#include <sys/socket.h>

#include "base/check.h"
#include "net/io/socket.h"

namespace poolkv::transfer {
namespace {

// Every lane of 2,000 peers, and stripes for some of them.
constexpr size_t kMaxLinks = 10'000;

// The oldest stranger makes way, so idle connections cannot keep a real peer out.
constexpr size_t kMaxStrangers = 512;

}  // namespace

void Server::accept_from(Fd listener) {
  // A connection that begins under BBR goes on pacing, with a timer for each packet, whatever it is
  // switched to afterwards.
  net::choose_congestion_control(listener.get(), context_.options.congestion_control);
  const std::lock_guard lock(mutex_);
  await_connections(*doors_.emplace_back(std::make_shared<Door>(*this, std::move(listener))));
}

void Server::answer(ServeId id, std::optional<Extent> from) {
  const std::lock_guard lock(mutex_);
  const auto waiting = unanswered_.extract(id);
  POOLKV_CHECK(!waiting.empty());
  if (waiting.mapped()->answer(id, from)) {
    to_wake_.push_back(waiting.mapped()->shared_from_this());
  }
}

void Server::flush() {
  std::unique_lock lock(mutex_);
  const auto links = std::exchange(to_wake_, {});
  lock.unlock();
  for (const auto& link : links) {
    link->wake();
  }
}

void Server::sweep(Time now) {
  const std::lock_guard lock(mutex_);
  for (const auto& door : doors_) {
    if (door->is_resting.exchange(false)) {
      await_connections(*door);
    }
  }
  for (const auto& [link, kept] : links_) {
    link->wake_if_due(now);
  }
}

void Server::accept_one(Door& door) {
  Fd socket(accept4(door.socket.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
  if (!socket && (errno == EMFILE || errno == ENFILE || errno == ENOBUFS || errno == ENOMEM)) {
    door.is_resting = true;
    return;
  }
  await_connections(door);
  if (const std::lock_guard lock(mutex_); !socket || links_.size() >= kMaxLinks) {
    return;
  }
  ServeLink::Listener& listener = *this;
  // Apart from its counts, or `newest_` would keep the memory of links that have closed.
  const std::shared_ptr link =
      std::make_unique<ServeLink>(context_, listener, Channel::accept(std::move(socket), context_));
  std::unique_lock lock(mutex_);
  links_.emplace(link.get(), link);
  newest_.push_back(link);
  std::shared_ptr<ServeLink> oldest;
  if (newest_.size() > kMaxStrangers) {
    oldest = newest_.front().lock();
    newest_.pop_front();
  }
  lock.unlock();
  if (oldest) {
    oldest->close_if_stranger();
  }
  link->run();
}

void Server::await_connections(Door& door) {
  context_.threads(Urgency::kSmallRead)
      .first()
      .watch(door.socket.get(), EPOLLIN, door.shared_from_this());
}

ServeId Server::new_serve(ServeLink& link) {
  const std::lock_guard lock(mutex_);
  last_serve_ = successor(last_serve_);
  unanswered_.emplace(last_serve_, &link);
  return last_serve_;
}

void Server::on_finished(ServeLink& link) {
  const std::lock_guard lock(mutex_);
  links_.erase(&link);
}

}  // namespace poolkv::transfer
