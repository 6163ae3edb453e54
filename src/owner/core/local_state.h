#pragma once

#include "base/clock.h"
#include "base/sabotage.h"
#include "protocol/fleet.h"
#include "protocol/value.h"

namespace poolkv::owner {

// Who this owner is, and when.
struct LocalState {
  static LocalState of_new_run(protocol::OwnerIdentity identity, protocol::RunSecret secret) {
    identity.nonce = protocol::nonce_of(identity.name, secret);
    return {std::move(identity), secret};
  }

  protocol::OwnerIdentity identity;
  protocol::RunSecret secret{};
  Time now;            // Of the event being handled.
  Incarnation self{};  // Zero until registered.
  protocol::Settings settings;
  protocol::Fill fill;  // As its renewals tell it.
  // The fleet's, as far as this owner has heard. Every other node speaks it.
  Format format = kOldestFormat;

  // Whether it must not be read or moved yet, since its copies are still to be compared.
  bool withholds(const protocol::Value& value) const {
    return value.lacks_second_crc() && enforced(Safeguard::kWithholdOldValues);
  }
  GroupId shard_of(const Digest& key) const { return poolkv::shard_of(key, settings.shards); }
};

}  // namespace poolkv::owner
