// What lets an owner with a bad disk go without masters. It is the first, and so holds every value.
#include "unit/cores/hard_stops.h"

namespace poolkv {
namespace {

class Receipts : public HardStops {
 protected:
  static constexpr size_t kValues = 9;  // With the rig's own.

  explicit Receipts(size_t owners = 2) : HardStops(owners, /*has_keepers=*/true) {
    rig_.drive(0).set_failing(true);
    put_more(kValues - 1);
  }

  // In the first owner's kept pool.
  size_t receipts() {
    return std::ranges::count_if(rig_.rows(0), [](const owner::CopyTable::Entry& entry) {
      return entry.row.receipt != Incarnation{};
    });
  }

  protocol::Member member(size_t host) {
    return rig_.master().status(rig_.now()).owners.at(host).member;
  }

  void shut_down_partner() {
    ASSERT_TRUE(goes(1));
    rig_.pass(100ms);
    rig_.end(1);
    ASSERT_EQ(receipts(), kValues);
  }

  // The heir has registered and checked its copies, and hears no answer to its claims.
  void restart_and_lose_masters() {
    rig_.hold_checks(true);
    hear_farewell(0);
    rig_.restart(0, {});
    lose_masters(0);
    rig_.hold_checks(false);
    rig_.pass(2s);
  }

  bool goes_as_a_last_resort() { return goes(0, 15s, /*is_overdue=*/true); }
};

TEST_F(Receipts, OutlastARestartWithoutMasters) {
  shut_down_partner();
  restart_and_lose_masters();
  EXPECT_FALSE(goes(0, 30s)) << "they are a last resort";
  EXPECT_TRUE(goes_as_a_last_resort());
  EXPECT_TRUE(rig_.owner(0).shutdown().has_gone_on_old_records());
}

TEST_F(Receipts, DoNotCountForAnOwnerThatIsOnlyCutOff) {
  shut_down_partner();
  hear_farewell(0);
  rig_.pass(5s);  // The other masters have gone on.
  lose_masters(0);
  EXPECT_FALSE(goes_as_a_last_resort());
}

TEST_F(Receipts, EndWhenTheirHolderIsSucceeded) {
  shut_down_partner();
  rig_.hold_checks(true);  // With these two, the records go on naming the predecessor.
  rig_.drive(1).set_hanging(true);
  rig_.restart(1, {});
  rig_.pass(1s);
  EXPECT_EQ(receipts(), 0);
  restart_and_lose_masters();
  EXPECT_FALSE(goes_as_a_last_resort());
}

TEST_F(Receipts, EndWhenTheirHolderIsRemoved) {
  shut_down_partner();
  rig_.give({protocol::Action::kRemoveOwner, member(1).identity.name});
  rig_.pass(1s);
  EXPECT_EQ(receipts(), 0);
  see_masters_stop(0);
  EXPECT_FALSE(goes_as_a_last_resort());
}

TEST_F(Receipts, EndWhenTheirHolderIsOffTheRecord) {
  shut_down_partner();
  const owner::Copy& copy = rig_.owner(0).copies().by_slot().front();
  protocol::Record record = copy.record();
  std::ranges::replace(record.holders, member(1).incarnation, protocol::kVacancy);
  const protocol::FromMaster news =
      protocol::ShardReply{shard_of(record.value.key, 2), copy.grant, protocol::Saved{record}};
  ASSERT_TRUE(rig_.owner(0).on_master_batch(LinkId{1}, encode(news), rig_.now()));
  EXPECT_EQ(receipts(), kValues - 1);
  see_masters_stop(0);
  EXPECT_FALSE(goes_as_a_last_resort());
  EXPECT_EQ(rig_.owner(0).graceful_stop().last_copies(Urgency::kLastResort), 1);
}

// The asker may have taken the place of the holder that the receipt names. Both could then go.
TEST_F(Receipts, KeepAnHeirFromGivingItsWordBeforeItHasTheRecord) {
  shut_down_partner();
  restart_and_lose_masters();
  auto& copies = const_cast<owner::Copies&>(rig_.owner(0).copies());
  const owner::Copy& copy = copies.by_slot().front();
  ASSERT_TRUE(copy.whole && copy.offers > 0);
  EXPECT_FALSE(copies.vouch_for(copy.value.id, Incarnation{99}));
}

TEST_F(Receipts, AreNotNeededWhileAHolderWithASoundDiskStays) {
  rig_.drive(1).set_failing(true);
  put_more(1);
  see_masters_stop(0);
  lose_masters(1);
  EXPECT_FALSE(goes(0, 30s, /*is_overdue=*/true));
  rig_.drive(1).set_failing(false);
  EXPECT_TRUE(goes(0, 60s, /*is_overdue=*/true));
}

}  // namespace
}  // namespace poolkv
