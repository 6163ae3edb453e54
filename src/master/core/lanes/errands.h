// What a link thread leaves in its lane for the shard's writer.
#pragma once

#include <variant>
#include <vector>

#include "protocol/quorum.h"
#include "protocol/shard.h"

namespace poolkv::master {

// The link thread has not answered it.
template <class Message>
struct Forwarded {
  LinkId link{};
  Format format{};
  Percent admitted_saves = kAll;  // By that thread.
  Message message;
};

struct Granted {
  Digest key;
  WriteId value;
  Incarnation owner{};
};

struct Extended {
  Incarnation owner{};
  Epoch epoch{};
  Time at;
  protocol::Fill fill;
  bool keeps_earlier_lease = false;
};

using Errand = std::variant<Forwarded<protocol::ShardRequest>, Forwarded<protocol::QuorumLookup>,
                            Granted, Extended>;

struct Errands {
  std::vector<Errand> in_order;
  std::vector<protocol::Use> uses;  // They are the most, are small, and need no order.

  size_t size() const { return in_order.size() + uses.size(); }
};

}  // namespace poolkv::master
