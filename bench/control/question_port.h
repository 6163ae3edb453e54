#pragma once

#include <absl/container/flat_hash_map.h>

#include "net/io/event_loop.h"
#include "net/tls/credentials.h"
#include "protocol/mirror_question.h"
#include "transfer/tcp/tcp_transport.h"

namespace poolkv::bench::control {

// Carries the questions of one pod's owners to the mirrors, on a real owner's transport. They share
// its links, since 600 owners' links to every mirror would not fit one process's descriptors. So a
// mirror sees all of them in the name of the first that asked.
class QuestionPort : private transfer::TransportEvents {
 public:
  // Is called on the loop, with the id that the asker gave its question.
  using Deliver = std::function<void(Incarnation asker, const protocol::MirrorAnswer&)>;

  QuestionPort(net::EventLoop& loop, net::Credentials credentials, Deliver deliver);
  ~QuestionPort() override;

  void on_update(const protocol::FleetUpdate& update);
  void post(Incarnation mirror, protocol::AskMirror ask);
  void flush() { transport_->flush(); }

 private:
  void on_unreachable(Incarnation /*peer*/) override {}
  void on_events(std::span<const transfer::Event> events) override;
  void on_lull() override {}

  net::EventLoop& loop_;
  const net::Credentials credentials_;
  const Deliver deliver_;
  transfer::Identity identity_;
  Format format_ = kOldestFormat;
  absl::flat_hash_map<Incarnation, std::string> addresses_;
  std::unique_ptr<transfer::TcpTransport> transport_;
};

}  // namespace poolkv::bench::control
