#include "master/core/frontend/link_gate.h"

#include "protocol/runs.h"

namespace poolkv::master {

using enum LinkGate::Verdict;

namespace {

// A run goes into the log as it is, so its size must be bounded here.
bool is_sound(const protocol::ShardRequest& request) {
  const auto has_its_blocks = []<class Body>(const Body& body) {
    if constexpr (protocol::IsRun<Body>) {
      return is_well_formed(body);
    } else {
      return true;
    }
  };
  return acts_for_its_owner(request) && std::visit(has_its_blocks, request.body);
}

}  // namespace

LinkGate::Verdict LinkGate::check(const protocol::ToMaster& message, const FleetState& fleet) {
  const protocol::Sender sender = sender_of(message);
  const auto* claimed = std::get_if<Incarnation>(&sender);
  if (party_ !=
      (claimed != nullptr ? protocol::Party::kOwner : std::get<protocol::Party>(sender))) {
    return kClose;
  }
  if (const auto* request = std::get_if<protocol::ShardRequest>(&message);
      request != nullptr && !is_sound(*request)) {
    return kClose;
  }
  if (claimed != nullptr) {
    const Verdict verdict = check_claim(*claimed, fleet);
    // The answer to a heartbeat that names no member lets an owner register, or tells it that it is
    // fenced. But that number may be another owner's by the time that the root looks.
    return verdict == kDrop && std::holds_alternative<protocol::Heartbeat>(message) ? kAdmitNameless
                                                                                    : verdict;
  }
  if (const auto* request = std::get_if<protocol::Register>(&message)) {
    const bool is_small = encoded_size(request->identity) <= protocol::kMaxIdentityBytes;
    return is_small && is_this_run(request->identity) ? kAdmit : kClose;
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
  const std::optional<protocol::OwnerIdentity> identity = fleet.identity_of(claimed);
  if (!identity) {
    return kDrop;
  }
  if (incarnation_ || !is_this_run(*identity)) {
    return kClose;
  }
  incarnation_ = claimed;
  return kAdmit;
}

bool LinkGate::is_this_run(const protocol::OwnerIdentity& identity) const {
  return identity.name == name_ && identity.nonce == nonce_;
}

}  // namespace poolkv::master
