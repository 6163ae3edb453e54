#include "bench/replay/stores/pipeline.h"

#include <poll.h>
#include <sys/socket.h>

#include <algorithm>
#include <climits>
#include <deque>

namespace poolkv::bench {
namespace {

// One server's share of the calls.
class Exchange {
 public:
  Exchange(Dialect dialect, int socket) : dialect_(dialect), socket_(socket) {}

  void add(Call& call) {
    calls_.push_back(&call);
    queue(call.envelope.head);
    queue(as_text(call.value));
    queue(call.envelope.tail);
  }

  bool is_done() const { return calls_.empty(); }
  pollfd interest() const {
    return {is_done() ? -1 : socket_, static_cast<short>(POLLIN | (unsent_.empty() ? 0 : POLLOUT))};
  }

  // These go as far as they can without waiting. False: the connection has failed.
  bool send() {
    if (unsent_.empty()) {
      return true;
    }
    const msghdr message{.msg_iov = unsent_.data(),
                         .msg_iovlen = std::min<size_t>(unsent_.size(), IOV_MAX)};
    ssize_t sent = sendmsg(socket_, &message, MSG_DONTWAIT | MSG_NOSIGNAL);
    if (sent < 0) {
      return errno == EAGAIN;
    }
    for (iovec& piece : unsent_) {
      const size_t part = std::min<size_t>(sent, piece.iov_len);
      piece = {static_cast<char*>(piece.iov_base) + part, piece.iov_len - part};
      sent -= static_cast<ssize_t>(part);
    }
    std::erase_if(unsent_, [](const iovec& piece) { return piece.iov_len == 0; });
    return true;
  }

  bool receive() {
    std::array<char, 512> overflow{};
    std::array<iovec, 2> places{{{body_.data(), body_.size()}, {overflow.data(), overflow.size()}}};
    msghdr message{.msg_iov = places.data(), .msg_iovlen = places.size()};
    const ssize_t got = recvmsg(socket_, &message, MSG_DONTWAIT);
    if (got <= 0) {
      return got < 0 && errno == EAGAIN;
    }
    const size_t in_body = std::min<size_t>(got, body_.size());
    body_ = body_.subspan(in_body);
    inbox_.append(overflow.data(), got - in_body);
    return parse();
  }

 private:
  void queue(std::string_view bytes) {
    if (!bytes.empty()) {
      unsent_.push_back({const_cast<char*>(bytes.data()), bytes.size()});
    }
  }

  bool parse() {
    while (!calls_.empty()) {
      const size_t in_body = inbox_.copy(reinterpret_cast<char*>(body_.data()), body_.size());
      body_ = body_.subspan(in_body);
      inbox_.erase(0, in_body);
      const size_t line_end = inbox_.find("\r\n");
      if (line_end == std::string::npos) {
        return true;
      }
      Call& call = *calls_.front();
      const std::string line = inbox_.substr(0, line_end);
      inbox_.erase(0, line_end + 2);
      if (arriving_.kind == Reply::kNone) {
        arriving_ = dialect_.reply(line);
        if (arriving_.kind == Reply::kValue) {
          if (arriving_.size > call.room.size()) {
            return false;
          }
          body_ = call.room.first(arriving_.size);
          continue;
        }
      }
      call.reply = std::exchange(arriving_, {});
      calls_.pop_front();
    }
    return true;
  }

  Dialect dialect_;
  int socket_;
  std::deque<Call*> calls_;  // Not yet answered.
  std::vector<iovec> unsent_;
  std::string inbox_;
  Reply arriving_;
  MutableByteSpan body_;  // What is still to come of its value.
};

}  // namespace

bool run_pipelined(Dialect dialect, std::span<const Fd> servers, std::span<Call> calls,
                   Time deadline) {
  std::deque<Exchange> exchanges;
  for (const Fd& server : servers) {
    exchanges.emplace_back(dialect, server.get());
  }
  for (auto call = calls.rbegin(); call != calls.rend(); ++call) {
    exchanges[call->server].add(*call);
  }
  std::vector<pollfd> sockets(servers.size(), {.revents = POLLOUT});
  while (true) {
    for (size_t server = 0; server < sockets.size(); ++server) {
      Exchange& exchange = exchanges[server];
      const short events = sockets[server].revents;
      if (((events & POLLOUT) != 0 && !exchange.send()) ||
          ((events & ~POLLOUT) != 0 && !exchange.receive())) {
        return false;
      }
      sockets[server] = exchange.interest();
    }
    if (std::ranges::all_of(exchanges, &Exchange::is_done)) {
      return true;
    }
    const auto left_ms = static_cast<int>((deadline - Clock::now()) / 1ms);
    if (left_ms <= 0 || poll(sockets.data(), sockets.size(), left_ms) <= 0) {
      return false;
    }
  }
}

}  // namespace poolkv::bench
