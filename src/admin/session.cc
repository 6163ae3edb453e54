#include "admin/session.h"

#include <algorithm>

#include "base/codec.h"
#include "protocol/gate.h"

namespace poolkv::admin {

Session::Session(const Access& access)
    : addresses_(access.masters),
      links_(loop_, {net::Role::kOperator, "operator"}, access.credentials, *this) {
  links_.dial(addresses_);
}

void Session::send(LinkId link, const protocol::ToMaster& message) {
  // A master of an earlier release is not sent what it would not understand.
  if (Bytes frame; is_up(link) && try_encode(message, up_.at(link).format, frame)) {
    links_.send(link, frame);
  }
}

void Session::send_to_all(const protocol::ToMaster& message) {
  for (const auto& [link, peer] : up_) {
    send(link, message);
  }
}

bool Session::has_tried_all() const {
  return std::ranges::all_of(addresses_, [&](const std::string& address) {
    const auto is_it = [&](const auto& link) { return link.second.address == address; };
    return failures_.contains(address) || std::ranges::any_of(up_, is_it);
  });
}

std::string Session::trouble() const {
  std::string lines;
  for (const auto& [address, reason] : failures_) {
    lines.append("\n  ").append(address).append(": ").append(reason.message);
  }
  return lines;
}

Refusals Session::refusals() const {
  Refusals found;
  for (const auto& [address, reason] : failures_) {
    if (reason.code == ErrorCode::kRefused) {
      found.emplace(address, reason.message);
    }
  }
  return found;
}

void Session::on_link_up(LinkId link, const net::Peer& peer) {
  up_[link] = peer;
  failures_.erase(peer.address);
  on_connected(link);
}

bool Session::on_frame(LinkId link, ByteSpan payload) {
  const auto take = [&](const protocol::FromMaster& message) {
    if (const auto* status = std::get_if<protocol::MasterStatus>(&message)) {
      discover(link, *status);
    }
    on_message(link, message);
  };
  return receive_as(protocol::Party::kOperator, payload, up_.at(link).format, take);
}

void Session::on_link_down(LinkId link) {
  up_.erase(link);
  disks_.erase(link);
  dial_the_unheard();
}

void Session::on_trouble(const net::Peer& peer, const Error& reason) {
  failures_[peer.address] = reason;
}

// The address that the operator gave may be that of a master's predecessor.
void Session::discover(LinkId from, const protocol::MasterStatus& status) {
  disks_[from] = status.id;
  for (const auto* masters : {&status.masters, &status.hearsay.masters}) {
    std::ranges::copy_if(*masters, std::back_inserter(masters_), [&](const auto& master) {
      return std::ranges::count(masters_, master) == 0;
    });
  }
  dial_the_unheard();
}

void Session::dial_the_unheard() {
  for (const protocol::MasterInfo& master : masters_) {
    const auto is_it = [&](const auto& link) {
      const auto disk = disks_.find(link.first);
      return disk != disks_.end() ? disk->second == master.id : link.second.name == master.name;
    };
    if (std::ranges::none_of(up_, is_it) && std::ranges::count(addresses_, master.address) == 0) {
      addresses_.push_back(master.address);
      links_.dial(addresses_);
    }
  }
}

}  // namespace poolkv::admin
