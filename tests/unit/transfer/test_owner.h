// A transport with a pool and the least of a core around it.
#pragma once

#include <condition_variable>
#include <functional>
#include <map>
#include <mutex>

#include "transfer/tcp/tcp_transport.h"

namespace poolkv::transfer {

class TestOwner : private TransportEvents {
 public:
  // What has happened, under the lock that a core would have.
  struct State {
    std::map<WriteId, Extent> values;
    std::map<PullId, PullResult> results;
    Duration last_connecting{};
    Duration last_backlog{};
    std::map<ServeId, Route> held;  // Asks for the values in `late`.
    std::vector<WriteId> late;
    std::vector<Bytes> notes;
    Incarnation last_note_from{};
    std::vector<Incarnation> unreachable;
    size_t asked = 0;
    size_t leases = 0;
    size_t longest_run = 0;  // Of events.
  };

  explicit TestOwner(const TcpOptions& options = {}, protocol::FleetId fleet = {},
                     const std::string& listen = "127.0.0.1:0");
  ~TestOwner() override;

  const Peer& peer() const { return peer_; }
  TcpTransport& transport() { return *transport_; }
  void set_format(Format format) { transport_->set_format(format); }
  TcpCounters counters() const { return transport_->counters(); }
  MutableByteSpan bytes(Extent extent) const;

  // A new value of random bytes.
  protocol::Value store(uint32_t size);
  // Holds the asks for a value back, as a relay does, until `answer_late_asks`.
  void delay(const protocol::Value& value);
  void answer_late_asks(const protocol::Value& value);

  Pull pull(const Peer& source, const protocol::Value& value, Urgency urgency = Urgency::kSmallRead,
            Duration patience = 60s, Duration patience_if_busy = {});
  void withdraw(const Pull& pull);
  void withdraw_if_unheard(const Pull& pull);
  void post(const Peer& to, ByteSpan note);
  // Its answer is the asker's incarnation and then the question, or nothing for kGarbageQuestion.
  void ask(const Peer& mirror, ByteSpan question);
  static constexpr std::string_view kGarbageQuestion = "garbage";
  std::unique_lock<std::mutex> hold_lock() { return std::unique_lock(mutex_); }
  void warm(const Peer& source, Urgency urgency);

  PullResult result_of(const Pull& pull);
  // False if it did not come true in a generous time.
  [[nodiscard]] bool eventually(const std::function<bool(const State&)>& condition);
  State state();

 private:
  void on_events(std::span<const Event> events) override;
  void on_unreachable(Incarnation peer) override;
  void on_lull() override {}
  Bytes on_question(Incarnation sender, ByteSpan question) override;

  void handle(const Pulled& pulled);
  void handle(const Asked& asked);
  void handle(const Served& served);
  void handle(const Noted& noted);
  void locked(const std::function<void()>& action);
  void answer(ServeId id, const Route& route);
  Extent allocate(uint32_t size);

  std::vector<Fd> files_;
  std::vector<Segment> segments_;
  Peer peer_;

  std::mutex mutex_;
  std::condition_variable changed_;
  State state_;
  uint64_t next_offset_ = 0;
  uint64_t last_id_ = 0;
  std::unique_ptr<TcpTransport> transport_;
};

// A listening socket on a free loopback port, and a peer that names it.
std::pair<Fd, Peer> listen_as_new_peer(const std::string& address = "127.0.0.1:0");

}  // namespace poolkv::transfer
