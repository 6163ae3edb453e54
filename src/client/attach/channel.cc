#include "client/attach/channel.h"

#include <sys/socket.h>

#include <algorithm>
#include <cerrno>

#include "base/codec.h"
#include "base/poll_budget.h"
#include "pool/handover.h"

namespace poolkv::client {

using protocol::RequestId;
using protocol::WorkerReply;
using protocol::WorkerRequest;

Call::~Call() {
  if (channel_ != nullptr) {
    channel_->leave_unread(id_);
  }
}

bool Call::is_answered() const {
  return channel_ == nullptr || channel_->mailboxes_.is_answered(mailbox_);
}

std::vector<uint16_t> Call::await_arrivals(Deadline& deadline) {
  std::vector<uint16_t> arrived;
  deadline.wait([&](Duration longest) {
    return channel_->mailboxes_.wait(mailbox_, longest) ||
           !(arrived = channel_->mailboxes_.take_arrivals(mailbox_)).empty();
  });
  return arrived;
}

void Call::poll() {
  static PollBudget budget;  // Of the whole process, whose cores these are.
  polled_at_ = Clock::now();
  if (channel_->answers_soon_) {
    budget.poll([this] { return channel_->mailboxes_.wait(mailbox_, 0s); },
                *polled_at_ + PollBudget::kLongestPoll);
  }
}

void Call::watch_owner(Deadline& deadline) {
  static constexpr Duration kInterval = 50ms;
  deadline.wait([&](Duration longest) {
    if (pollfd owner{channel_->socket(), POLLRDHUP, 0}; await_ready({&owner, 1}, 0s)) {
      channel_->close();
    }
    return channel_->mailboxes_.wait(mailbox_, std::min(longest, kInterval));
  });
}

std::optional<WorkerReply> Call::wait_for_any(Deadline& deadline) {
  const pool::Mailboxes& mailboxes = channel_->mailboxes_;
  if (!deadline.wait([&](Duration longest) { return mailboxes.wait(mailbox_, longest); })) {
    return std::nullopt;
  }
  if (polled_at_) {
    // If it slept, the answer was there a wake-up earlier.
    channel_->answers_soon_ = Clock::now() - *polled_at_ < PollBudget::kLongestPoll * 4 / 3;
  }
  std::optional<WorkerReply> reply = mailboxes.read(mailbox_, channel_->format_);
  std::exchange(channel_, nullptr)->give_back(mailbox_);
  return reply;
}

Channel::Channel(Fd socket, Format format, pool::Mailboxes mailboxes,
                 const std::atomic<uint16_t>& covered,
                 std::shared_ptr<const EventFd> periodic_tasks)
    : socket_(std::move(socket)),
      format_(format),
      mailboxes_(std::move(mailboxes)),
      covered_(covered),
      periodic_tasks_(std::move(periodic_tasks)) {}

// Nothing announces that the owner has covered more, so one of the waiting threads looks.
bool Channel::await_mailbox(std::unique_lock<std::mutex>& lock, Duration longest) {
  static constexpr Duration kInterval = 1ms;
  const auto can_go_on = [&] { return closed_ || mailboxes_in_use_ < covered_; };
  if (can_go_on()) {
    return true;
  }
  const Time until = Clock::now() + longest;
  for (Duration left = longest; left > 0s && !can_go_on(); left = until - Clock::now()) {
    if (std::exchange(is_cover_watched_, true)) {
      mailbox_freed_.wait_for(lock, left);
    } else {
      mailbox_freed_.wait_for(lock, std::min(left, kInterval));
      is_cover_watched_ = false;
    }
  }
  mailbox_freed_.notify_one();  // It may take another, or else the watch.
  return can_go_on();
}

std::optional<RequestId> Channel::take_mailbox(Deadline& deadline) {
  std::optional<RequestId> id;
  const auto take = [&](Duration longest) {
    std::unique_lock lock(mutex_);
    if (!await_mailbox(lock, longest) || closed_) {
      return closed_.load();
    }
    if (free_mailboxes_.empty()) {
      free_mailboxes_.push_back(mailboxes_touched_++);
    }
    const uint32_t mailbox = free_mailboxes_.back();
    free_mailboxes_.pop_back();
    ++mailboxes_in_use_;
    mailboxes_.empty(mailbox);
    id = RequestId{++requests_ * pool::kMailboxes + mailbox};
    return true;
  };
  if (!deadline.has_passed()) {
    deadline.wait(take);
  }
  return id;
}

void Channel::give_back(uint32_t mailbox) {
  const std::lock_guard lock(mutex_);
  free_mailboxes_.push_back(mailbox);
  --mailboxes_in_use_;
  mailbox_freed_.notify_one();
}

void Channel::leave_unread(RequestId id) {
  const std::lock_guard lock(mutex_);
  unread_mailboxes_.push_back(pool::mailbox_of(id));
  if (!mailboxes_.is_answered(pool::mailbox_of(id))) {
    cancelled_.push_back(id);
  }
  periodic_tasks_->signal();
}

bool Channel::tell(const WorkerRequest& request, Deadline& deadline) {
  const Bytes message = encode(request, format_);
  bool sent = try_send(message);
  if (!sent) {
    deadline.wait([&](Duration longest) {
      sent = send_when_there_is_room(message, longest);
      return sent || closed_;
    });
  }
  return sent;
}

std::optional<Call> Channel::send(RequestId id, const WorkerRequest& request, Deadline& deadline) {
  if (!tell(request, deadline)) {
    give_back(pool::mailbox_of(id));
    return std::nullopt;
  }
  return Call(*this, id);
}

bool Channel::try_send(ByteSpan message) {
  if (pool::send_message(socket_, message)) {
    return true;
  }
  if (errno != EAGAIN && errno != ENOBUFS && errno != ENOMEM) {
    close();
  }
  return false;
}

bool Channel::send_when_there_is_room(ByteSpan message, Duration longest) {
  const Time until = Clock::now() + longest;
  std::unique_lock lock(mutex_);
  if (!turn_ended_.wait_for(lock, longest, [&] { return !turn_taken_; })) {
    return false;
  }
  turn_taken_ = true;
  lock.unlock();
  pollfd room{socket(), POLLOUT, 0};
  const bool sent =
      try_send(message) ||
      (await_ready({&room, 1}, std::max(until - Clock::now(), Duration())) && try_send(message));
  lock.lock();
  turn_taken_ = false;
  turn_ended_.notify_one();
  return sent;
}

void Channel::abandon(SlotId slot) {
  if (!try_send(encode(WorkerRequest(protocol::Abandon{{slot}}), format_))) {
    const std::lock_guard lock(mutex_);
    abandoned_.push_back(slot);
    periodic_tasks_->signal();
  }
}

void Channel::abandon(std::span<const SlotId> slots) {
  const std::lock_guard lock(mutex_);
  abandoned_.insert(abandoned_.end(), slots.begin(), slots.end());
  send_in_batches<protocol::Abandon>(abandoned_);
  if (!abandoned_.empty()) {
    periodic_tasks_->signal();
  }
}

void Channel::report_damage(SlotId slot) {
  try_send(encode(WorkerRequest(protocol::Damaged{slot}), format_));
}

void Channel::return_links(protocol::Return links) {
  try_send(encode(WorkerRequest(std::move(links)), format_));
}

std::vector<WorkerReply> Channel::take_late_replies() {
  std::unique_lock lock(mutex_);
  const auto answered = std::ranges::partition(
      unread_mailboxes_, [&](uint32_t mailbox) { return !mailboxes_.wait(mailbox, 0s); });
  const std::vector<uint32_t> to_read(answered.begin(), answered.end());
  unread_mailboxes_.erase(answered.begin(), answered.end());
  lock.unlock();

  std::vector<WorkerReply> replies;
  for (const uint32_t mailbox : to_read) {
    if (std::optional<WorkerReply> reply = mailboxes_.read(mailbox, format_)) {
      if (const auto* read = std::get_if<protocol::ReadDone>(&*reply)) {
        for (const BorrowedLinks& links : take_loans(read->id)) {
          return_links(untouched(links.loan));
        }
      }
      replies.push_back(*std::move(reply));
    }
    give_back(mailbox);
  }
  return replies;
}

template <class Message, class Id>
void Channel::send_in_batches(std::vector<Id>& ids) {
  while (!ids.empty()) {
    const size_t count = std::min(ids.size(), protocol::kMaxBatchKeys);
    const auto first = ids.end() - static_cast<ptrdiff_t>(count);
    const WorkerRequest request = Message{{first, ids.end()}};
    if (!pool::send_message(socket_, encode(request, format_))) {
      return;
    }
    ids.erase(first, ids.end());
  }
}

void Channel::send_abandoned() {
  const std::lock_guard lock(mutex_);
  send_in_batches<protocol::Cancel>(cancelled_);
  send_in_batches<protocol::Abandon>(abandoned_);
}

bool Channel::has_periodic_tasks() const {
  const std::lock_guard lock(mutex_);
  return !unread_mailboxes_.empty() || !abandoned_.empty();
}

void Channel::close() {
  const std::lock_guard lock(mutex_);
  if (closed_.exchange(true)) {
    return;
  }
  shutdown(socket(), SHUT_RDWR);
  for (uint32_t mailbox = 0; mailbox < mailboxes_touched_; ++mailbox) {
    mailboxes_.hang_up(mailbox);
  }
  mailbox_freed_.notify_all();
}

}  // namespace poolkv::client
