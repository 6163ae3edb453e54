#pragma once

#include <absl/container/flat_hash_map.h>

#include "master/core/lanes/doorbell.h"

namespace poolkv::master {

// The links' addresses by their ids, for the consensus thread. Messages to any other id are
// dropped.
class Outbox {
 public:
  void open(LinkId link, const Address& address) { addresses_[link] = address; }
  void close(LinkId link) { addresses_.erase(link); }

  Address address(LinkId link) const { return addresses_.at(link); }

  void send(LinkId link, const protocol::FromMaster& message) {
    if (const auto found = addresses_.find(link); found != addresses_.end()) {
      found->second.send(message);
    }
  }

 private:
  absl::flat_hash_map<LinkId, Address> addresses_;
};

}  // namespace poolkv::master
