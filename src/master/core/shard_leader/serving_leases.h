#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "master/core/by_owner.h"
#include "master/core/frontend/link_queue.h"

namespace poolkv::master {

// The owners' serving leases on one shard in one term, and the revocations that each still owes.
// Calls that can clear a debt append its key to `cleared`.
class ServingLeases {
 public:
  using Body = decltype(protocol::ShardReply::body);

  explicit ServingLeases(GroupId shard) : shard_(shard) {}

  // A later epoch proves that the owner has voided all its earlier grants.
  void open(Incarnation owner, Epoch epoch, const std::shared_ptr<LinkQueue>& link, Time now,
            std::vector<Digest>& cleared);
  void extend(Incarnation owner, Time now);
  void note_fill(Incarnation owner, protocol::Fill fill);
  void close(Incarnation owner, std::vector<Digest>& cleared);  // It has voided its epoch.
  void expire(Time now, std::vector<Digest>& cleared);

  void prefetch(Incarnation owner) const { leases_.prefetch(owner); }
  bool is_open(Incarnation owner) const;
  bool is_open(Incarnation owner, Epoch epoch) const;
  // It has missed a renewal: a sign of failure long before the root calls it silent.
  bool is_overdue(Incarnation owner, Time now) const;
  protocol::Fill fill_of(Incarnation owner) const;  // By its latest renewal.

  // These do nothing unless the owner's lease is open. The owner audits its copies in the next.
  void send(Incarnation owner, const Body& body);
  void send_soon(Incarnation owner, const Body& body);
  void send_lazily(Incarnation owner, const Body& body);
  // True if the owner now owes a confirmation. With `awaited`, that will clear the value's key.
  bool revoke(Incarnation owner, const protocol::Value& value, bool awaited, bool urgent);
  void confirm(Incarnation owner, uint64_t revocations, std::vector<Digest>& cleared);

 private:
  struct Revocation {
    std::optional<Digest> awaited_by;
    // The end of the lease as it stood when this was sent. Any later renewal reaches the owner
    // behind it, so by then the owner has either obeyed or stopped serving.
    Time in_force_by;
  };

  struct Lease {
    Epoch epoch{};
    std::shared_ptr<LinkQueue> link;
    Time expires;
    bool open = false;  // Once closed, an epoch stays closed: its revocations were skipped.
    protocol::Fill fill;
    uint64_t confirmed = 0;
    std::vector<Revocation> owed;
  };

  Lease* find_open(Incarnation owner);
  static void clear(Lease& lease, size_t count, std::vector<Digest>& cleared);

  GroupId shard_;
  ByOwner<Lease> leases_;
};

}  // namespace poolkv::master
