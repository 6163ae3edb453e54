#pragma once

#include "net/links/links.h"
#include "protocol/control.h"

namespace poolkv::admin {

// How an operator reaches a fleet. One master's address is enough to find the others.
struct Access {
  std::vector<std::string> masters;
  net::Credentials credentials;
  protocol::FleetId fleet{};  // Unless it is zero, the masters of any other are foreign.
};

// The addresses at which one side has not accepted the other's credentials, each with the reason.
using Refusals = std::map<std::string, std::string>;

// An operator's links to every master, run by the calling thread.
class Session : private net::LinkEvents {
 public:
  explicit Session(const Access& access);

  std::function<void(LinkId)> on_connected = [](LinkId) {};
  std::function<void(LinkId, const protocol::FromMaster&)> on_message;

  void send(LinkId link, const protocol::ToMaster& message);
  void send_to_all(const protocol::ToMaster& message);

  // See EventLoop::run_until.
  bool run_until(const std::function<bool()>& done, Time deadline) {
    return loop_.run_until(done, deadline);
  }

  const std::string& address_of(LinkId link) const { return up_.at(link).address; }
  bool is_up(LinkId link) const { return up_.contains(link); }
  size_t connected() const { return up_.size(); }
  bool has_tried_all() const;   // Each master is connected, or has failed to.
  std::string trouble() const;  // Those failures, one on each line.
  Refusals refusals() const;

 private:
  void on_link_up(LinkId link, const net::Peer& peer) override;
  bool on_frame(LinkId link, ByteSpan payload) override;
  void on_link_down(LinkId link) override;
  void on_trouble(const net::Peer& peer, const Error& reason) override;
  void discover(LinkId from, const protocol::MasterStatus& status);
  void dial_the_unheard();

  std::vector<std::string> addresses_;
  std::map<LinkId, net::Peer> up_;
  std::map<LinkId, MasterId> disks_;           // Of those that have answered.
  std::vector<protocol::MasterInfo> masters_;  // All that any answer has named.
  std::map<std::string, Error> failures_;
  net::EventLoop loop_;
  net::Links links_;
};

}  // namespace poolkv::admin
