// Requests go to the owner over its socket, and each reply comes back in a mailbox of its own.
#pragma once

#include <atomic>
#include <condition_variable>
#include <mutex>
#include <optional>
#include <vector>

#include "client/attach/loan_inbox.h"
#include "client/deadline.h"
#include "client/threads.h"
#include "pool/mailboxes.h"

namespace poolkv::client {

class Channel;

// A request that was sent. If it is dropped unanswered, it is cancelled, and its reply becomes one
// of the late ones.
class Call {
 public:
  Call(Channel& channel, protocol::RequestId id)
      : channel_(&channel), id_(id), mailbox_(pool::mailbox_of(id)) {}
  Call(Call&& other) noexcept
      : channel_(std::exchange(other.channel_, nullptr)),
        id_(other.id_),
        mailbox_(other.mailbox_) {}
  ~Call();

  // Empty if the time ran out or the channel closed. Once only.
  template <class Reply>
  std::optional<Reply> wait(Deadline& deadline) {
    std::optional<protocol::WorkerReply> any = wait_for_any(deadline);
    Reply* reply = any ? std::get_if<Reply>(&*any) : nullptr;
    return reply != nullptr ? std::optional(std::move(*reply)) : std::nullopt;
  }

  // Before `wait`, for a small request. It polls only if the last such request was answered soon.
  void poll();
  // Before `wait`, while no other thread would close the channel if the owner died.
  void watch_owner(Deadline& deadline);

  protocol::RequestId id() const { return id_; }
  bool is_answered() const;
  // The positions of the keys that have arrived since the last time. Empty once `wait` would not.
  std::vector<uint16_t> await_arrivals(Deadline& deadline);

 private:
  std::optional<protocol::WorkerReply> wait_for_any(Deadline& deadline);

  Channel* channel_;
  protocol::RequestId id_;
  uint32_t mailbox_;
  std::optional<Time> polled_at_;
};

class Channel {
 public:
  // Signals `periodic_tasks` whenever it has been left something that no caller will wait for.
  Channel(Fd socket, Format format, pool::Mailboxes mailboxes, const std::atomic<uint16_t>& covered,
          std::shared_ptr<const EventFd> periodic_tasks);

  // Fills in the request's id and deadline. If empty, the owner never saw it.
  template <class Request>
  std::optional<Call> start(Request request, Deadline& deadline) {
    const std::optional<protocol::RequestId> id = take_mailbox(deadline);
    if (!id) {
      return std::nullopt;
    }
    request.id = *id;
    request.deadline = deadline.for_owner();
    return send(*id, std::move(request), deadline);
  }

  template <class Reply, class Request>
  std::optional<Reply> ask(Request request, Deadline& deadline) {
    std::optional<Call> call = start(std::move(request), deadline);
    return call ? call->wait<Reply>(deadline) : std::nullopt;
  }

  // For a request that has no answer. False if the owner never saw it.
  bool tell(const protocol::WorkerRequest& request, Deadline& deadline);

  // While true, a thread should not start a call when it has another in flight: the owner may have
  // no memory for more than the first mailboxes.
  bool is_crowded() const { return mailboxes_in_use_ > pool::kFirstMailboxes / 2; }

  // These never wait.
  void abandon(SlotId slot);
  void abandon(std::span<const SlotId> slots);
  // Is dropped if the socket is full. The next read that meets the damage reports it again.
  void report_damage(SlotId slot);
  std::vector<BorrowedLinks> take_loans(protocol::RequestId read) {
    return loans_.take(read, socket_, format_);
  }
  // Is dropped if the socket is full. The owner then closes the links when their time is up.
  void return_links(protocol::Return links);

  // The periodic tasks.
  std::vector<protocol::WorkerReply> take_late_replies();
  void send_abandoned();  // Slots and requests.
  bool has_periodic_tasks() const;

  int socket() const { return socket_.get(); }
  void close();  // Ends every wait.
  bool is_closed() const { return closed_; }

 private:
  friend class Call;

  bool await_mailbox(std::unique_lock<std::mutex>& lock, Duration longest);
  std::optional<protocol::RequestId> take_mailbox(Deadline& deadline);
  void give_back(uint32_t mailbox);
  void leave_unread(protocol::RequestId id);
  std::optional<Call> send(protocol::RequestId id, const protocol::WorkerRequest& request,
                           Deadline& deadline);
  template <class Message, class Id>
  void send_in_batches(std::vector<Id>& ids);
  bool try_send(ByteSpan message);
  bool send_when_there_is_room(ByteSpan message, Duration longest);

  const Fd socket_;
  const Format format_;
  pool::Mailboxes mailboxes_;
  const std::atomic<uint16_t>& covered_;  // See LeaseTable::covered_mailboxes.
  LoanInbox loans_;
  const std::shared_ptr<const EventFd> periodic_tasks_;
  std::atomic<bool> answers_soon_ = false;
  std::atomic<bool> closed_ = false;
  std::atomic<uint32_t> mailboxes_in_use_ = 0;

  mutable std::mutex mutex_;
  std::condition_variable mailbox_freed_;
  std::condition_variable turn_ended_;
  bool turn_taken_ = false;  // One thread at a time waits for room in the socket.
  bool is_cover_watched_ = false;
  uint64_t requests_ = 0;
  uint32_t mailboxes_touched_ = 0;
  std::vector<uint32_t> free_mailboxes_;  // Last in, first out, so that few pages are ever used.
  std::vector<uint32_t> unread_mailboxes_;
  std::vector<SlotId> abandoned_;
  std::vector<protocol::RequestId> cancelled_;
};

}  // namespace poolkv::client
