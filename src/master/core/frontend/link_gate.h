#pragma once

#include <optional>
#include <string>

#include "master/core/membership/fleet_state.h"
#include "protocol/gate.h"

namespace poolkv::master {

// What one link may say: its party's messages, and for an owner, only in the name of one run of one
// process. All owners have the same certificate, so a run proves itself by the secret in its Hello.
class LinkGate {
 public:
  enum class Verdict : uint8_t {
    kAdmit,
    kAdmitNameless,  // A heartbeat whose incarnation must be struck out first.
    kDrop,           // For an owner that is fenced, or that this master has not heard of yet.
    kClose,          // No honest peer sends this.
  };

  LinkGate(protocol::Party party, std::string name) : party_(party), name_(std::move(name)) {}

  Verdict check(const protocol::ToMaster& message, const FleetState& fleet);

 private:
  Verdict check_hello(const protocol::Hello& hello);
  Verdict check_claim(Incarnation claimed, const FleetState& fleet);
  bool is_this_run(const protocol::OwnerIdentity& identity) const;

  protocol::Party party_;
  std::string name_;
  std::optional<uint64_t> nonce_;
  // Kept even after a fence, so that only a link's first requests are ever dropped. Those belong to
  // no open epoch, and the rule that none of an epoch's messages is lost holds.
  std::optional<Incarnation> incarnation_;
};

}  // namespace poolkv::master
