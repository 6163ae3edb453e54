// What an owner's workers are shown while a shard changes its leader.
#include <gtest/gtest.h>

#include "newest_format.h"
#include "owner/core/integrity/audit_plan.h"
#include "protocol/timing.h"

namespace poolkv::owner {
namespace {

// Master 1 leads, and has just renewed the lease.
class LeaseHandoverTest : public testing::Test {
 protected:
  static constexpr GroupId kMoved{1};

  LeaseHandoverTest() {
    for (const uint64_t master : {1, 2, 3}) {
      links_.on_link_up(LinkId{master}, {"m", "address"}, kNewestFormat);
    }
    lead(1);
  }

  void lead(uint64_t master, bool is_failover = false) {
    links_.on_leading(LinkId{master}, {kMoved, Term{master}, {}, is_failover});
    links_.flush();
    links_.on_renewed(kMoved, {state_.now});
    links_.flush();
  }

  void pass(Duration span) {
    for (const Time end = state_.now + span; state_.now < end;) {
      state_.now += 25ms;
      EXPECT_LT(state_.now, shown_deadline_);
      links_.renew(/*all=*/false);
      plan_.step(/*copies_held=*/0, /*fleet_size=*/1);
      links_.flush();
    }
  }

  void transmit(ByteSpan batch) {
    EXPECT_TRUE(decode_each<protocol::ToMaster>(batch, [&](const protocol::ToMaster& message) {
      const auto* request = std::get_if<protocol::ShardRequest>(&message);
      if (request != nullptr && std::holds_alternative<protocol::Renew>(request->body)) {
        leader_waits_ = *std::get<protocol::Renew>(request->body).keeps_earlier_lease;
        EXPECT_TRUE(leader_waits_ || shown_epoch_ == request->epoch || shown_epoch_ == Epoch{});
      }
    }));
  }

  LocalState state_{
      .now = Time{1s}, .self = Incarnation{1}, .settings = {.shards = 1}, .format = kNewestFormat};
  Epoch shown_epoch_{};
  Time shown_deadline_;
  bool leader_waits_ = false;
  MasterLinks links_{state_,
                     FleetSelector({"address"}),
                     {.transmit = [this](LinkId, ByteSpan batch) { transmit(batch); },
                      .show_lease =
                          [this](GroupId, Epoch epoch, Time deadline) {
                            shown_epoch_ = epoch;
                            shown_deadline_ = deadline;
                          },
                      .cut_off = [this](GroupId shard) { plan_.on_cut_off(shard); },
                      .serving = [this](GroupId shard) { plan_.on_serving(shard); }}};
  AuditPlan plan_{state_, links_, {.list = [](GroupId) { return std::vector<AuditPlan::Item>(); }}};
};

TEST_F(LeaseHandoverTest, WorkersKeepTheirLeaseUntilTheCopiesHaveGrantsFromTheNewLeader) {
  lead(2);
  pass(100ms);
  EXPECT_EQ(shown_epoch_, Epoch{1});
  EXPECT_TRUE(leader_waits_);
  plan_.on_holdings(kMoved, {std::vector<uint64_t>(protocol::kHoldingBuckets)});
  pass(25ms);
  EXPECT_EQ(shown_epoch_, Epoch{2});
  EXPECT_FALSE(leader_waits_);
}

TEST_F(LeaseHandoverTest, TheyGetTheNewLeaseInTimeThoughNoSumsCome) {
  pass(protocol::kRenewalInterval);
  lead(2);
  pass(protocol::kServingLease - 100ms);
  EXPECT_EQ(shown_epoch_, Epoch{2});
}

TEST_F(LeaseHandoverTest, AnyFurtherEpochEndsTheEarlierLease) {
  lead(2);
  lead(3);
  EXPECT_EQ(shown_epoch_, Epoch{3});
  links_.on_leading(LinkId{1}, {kMoved, Term{4}});
  links_.resign();
  EXPECT_EQ(shown_deadline_, Time{});
}

TEST_F(LeaseHandoverTest, NoLeaseIsKeptAfterAnElection) {
  lead(2, /*is_failover=*/true);
  EXPECT_FALSE(leader_waits_);
  EXPECT_EQ(shown_epoch_, Epoch{2});
  EXPECT_GT(shown_deadline_, state_.now);
}

TEST_F(LeaseHandoverTest, NoLeaseIsKeptFromALeaderThatIsGone) {
  links_.on_link_down(LinkId{1});
  lead(2);
  EXPECT_FALSE(leader_waits_);
}

}  // namespace
}  // namespace poolkv::owner
