#include "bench/replay/stores/resp.h"

#include <fmt/core.h>
#include <poll.h>
#include <sys/socket.h>

#include <algorithm>
#include <climits>
#include <deque>

namespace poolkv::bench {
namespace {

constexpr size_t kLongestCopiedWord = 1024;

// One server's share of the calls.
class Exchange {
 public:
  explicit Exchange(int socket) : socket_(socket) {}

  void add(RedisCall& call) {
    calls_.push_back(&call);
    std::string text = fmt::format("*{}\r\n", call.words.size());
    for (const std::string_view word : call.words) {
      text += fmt::format("${}\r\n", word.size());
      if (word.size() > kLongestCopiedWord) {
        queue(texts_.emplace_back(std::exchange(text, {})));
        queue(word);
      } else {
        text += word;
      }
      text += "\r\n";
    }
    queue(texts_.emplace_back(std::move(text)));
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
    unsent_.push_back({const_cast<char*>(bytes.data()), bytes.size()});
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
      RedisCall& call = *calls_.front();
      if (type_ == 0) {
        type_ = inbox_.front();
        call.number = std::strtoll(inbox_.c_str() + 1, nullptr, 10);
        if (type_ == '$' && call.number >= 0) {
          if (call.number > std::ssize(call.room)) {
            return false;
          }
          body_ = call.room.first(call.number);
          inbox_.erase(0, line_end + 2);
          continue;  // The string ends with a line end of its own.
        }
      }
      inbox_.erase(0, line_end + 2);
      call.type = std::exchange(type_, 0);
      calls_.pop_front();
    }
    return true;
  }

  int socket_;
  std::deque<RedisCall*> calls_;  // Not yet answered.
  std::deque<std::string> texts_;
  std::vector<iovec> unsent_;
  std::string inbox_;
  char type_ = 0;         // Of the reply that is arriving.
  MutableByteSpan body_;  // What is still to come of its string.
};

}  // namespace

bool call_redis(std::span<const Fd> servers, std::span<RedisCall> calls, Time deadline) {
  std::deque<Exchange> exchanges;
  for (const Fd& server : servers) {
    exchanges.emplace_back(server.get());
  }
  for (RedisCall& call : calls) {
    exchanges[call.server].add(call);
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
