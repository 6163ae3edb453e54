#include "master/core/admission/link_gate.h"

namespace poolkv::master {

using enum LinkGate::Verdict;

LinkGate::Verdict LinkGate::check(const protocol::ToMaster& message, const FleetState& fleet) {
  if (sender_of(message) != party_) {
    return kClose;
  }
  if (const auto* request = std::get_if<protocol::ShardRequest>(&message)) {
    return acts_for_its_owner(*request) ? check_claim(request->owner, fleet) : kClose;
  }
  if (const auto* lookup = std::get_if<protocol::QuorumLookup>(&message)) {
    return check_claim(lookup->owner, fleet);
  }
  if (const auto* heartbeat = std::get_if<protocol::Heartbeat>(&message)) {
    // One that names no member changes nothing. Its answer lets an owner register, or tells it that
    // it is fenced.
    return check_claim(heartbeat->report.load.incarnation, fleet) == kClose ? kClose : kAdmit;
  }
  if (const auto* request = std::get_if<protocol::Register>(&message)) {
    return is_this_run(request->identity) ? kAdmit : kClose;
  }
  if (const auto* hello = std::get_if<protocol::Hello>(&message)) {
    return check_hello(*hello);
  }
  return kAdmit;
}

LinkGate::Verdict LinkGate::check_hello(const protocol::Hello& hello) {
  const uint64_t nonce = protocol::nonce_of(name_, hello.secret);
  if (!nonce_) {
    nonce_ = nonce;
  }
  return nonce_ == nonce ? kAdmit : kClose;
}

LinkGate::Verdict LinkGate::check_claim(Incarnation claimed, const FleetState& fleet) {
  if (claimed == incarnation_) {
    return kAdmit;
  }
  const protocol::Member* member = fleet.find(claimed);
  if (member == nullptr) {
    return kDrop;
  }
  if (incarnation_ || !is_this_run(member->identity)) {
    return kClose;
  }
  incarnation_ = claimed;
  return kAdmit;
}

bool LinkGate::is_this_run(const protocol::OwnerIdentity& identity) const {
  return identity.name == name_ && identity.nonce == nonce_;
}

}  // namespace poolkv::master
