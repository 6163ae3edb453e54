#pragma once

#include <vector>

#include "master/core/frontend/link_queue.h"

namespace poolkv::master {

// An open serving lease, as its link's thread knows it. Within it that thread answers by itself.
struct Session {
  Term term{};
  Epoch epoch{};
  Time expires;
};

// What a shard's writer has for the links of one thread, in the order in which it was decided.
// It is one buffer, so that it crosses from core to core in a few cache lines.
class Notices {
 public:
  bool empty() const { return heads_.empty() && sessions_.empty(); }
  Urgency urgency() const { return urgency_; }  // The highest of any.

  void add(LinkId link, Format format, const protocol::FromMaster& message, Urgency urgency) {
    const size_t before = bytes_.size();
    protocol::Batches::encode_for_link(message, format, bytes_);
    heads_.push_back({link, static_cast<uint32_t>(bytes_.size() - before), urgency});
    urgency_ = std::max(urgency_, urgency);
  }
  void add(LinkId link, const Session& session) { sessions_.emplace_back(link, session); }

  // Puts them behind those.
  void move_to(Notices& earlier);

  void drain(auto on_message, auto on_session) {
    ByteSpan rest = bytes_;
    for (const Head& head : heads_) {
      on_message(head.link, rest.first(head.size), head.urgency);
      rest = rest.subspan(head.size);
    }
    for (const auto& [link, session] : sessions_) {
      on_session(link, session);
    }
    clear();
  }

 private:
  struct Head {
    LinkId link{};
    uint32_t size = 0;
    Urgency urgency{};
  };

  void clear();

  std::vector<Head> heads_;
  Bytes bytes_;
  std::vector<std::pair<LinkId, Session>> sessions_;
  Urgency urgency_ = Urgency::kLazy;
};

// How a writer reaches one link.
struct Route {
  Notices* notices = nullptr;
  LinkId link{};
  Format format{};

  void send(const protocol::FromMaster& message, Urgency urgency = Urgency::kNow) const {
    notices->add(link, format, message, urgency);
  }
};

}  // namespace poolkv::master
