#pragma once

#include <array>

#include "base/sabotage.h"
#include "master/core/lanes/notices.h"
#include "protocol/runs.h"

namespace poolkv::master {

// All that one shard's leader sends in its owners' epochs passes through here. The Saved, Decided
// and Revoke of neighbouring blocks wait a moment, and leave as runs. Each link keeps its order,
// except that a Decided may fall behind later blocks' Saved.
class RunGatherer {
 public:
  explicit RunGatherer(GroupId shard) : shard_(shard) {}

  template <class Body>
  void send(const Route& route, Epoch epoch, Body body, Urgency urgency) {
    if constexpr (requires { join_in_order(pending_[0], body); }) {
      if (may_be_in_run(body)) {
        Pending& pending = pending_for(route, epoch);
        while (!join_in_order(pending, body)) {
          end(pending);
        }
        pending.urgency = std::max(pending.urgency, urgency);
        return;
      }
    }
    if (Pending* pending = find(route.link); pending && enforced(Safeguard::kEndRunsFirst)) {
      end(*pending);
    }
    route.send(shard_, epoch, std::move(body), urgency);
  }

  void end_all();

 private:
  // For one link. The runs leave in this order.
  struct Pending {
    Route route;
    Epoch epoch{};
    Urgency urgency = Urgency::kLazy;
    protocol::SavedRun saved;
    protocol::DecidedRun decided;
    protocol::RevokeRun revoked;
  };

  // Enough for a run's writer, its holders and a few caches.
  static constexpr size_t kLinks = 8;

  Pending* find(LinkId link);
  Pending& pending_for(const Route& route, Epoch epoch);
  static bool may_be_in_run(const protocol::Saved& saved) { return !saved.record.pinned; }
  static bool may_be_in_run(const auto& /*other*/) { return true; }
  // False if what is pending must leave first.
  static bool join_in_order(Pending& pending, const protocol::Saved& saved);
  static bool join_in_order(Pending& pending, const protocol::Decided& decided);
  static bool join_in_order(Pending& pending, const protocol::Revoke& revoke);
  void end(Pending& pending);
  void send_run(const Pending& pending, protocol::IsRun auto& run);

  GroupId shard_;
  std::array<LinkId, kLinks> links_{};  // Of `pending_`. Zero where that is unused.
  size_t next_ = 0;                     // The place that was taken longest ago.
  std::array<Pending, kLinks> pending_;
};

}  // namespace poolkv::master
