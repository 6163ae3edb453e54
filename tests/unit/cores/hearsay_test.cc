// What an owner says of masters goes into the status, and must not keep the tool from reading that.
#include <gmock/gmock.h>

#include "unit/cores/rig.h"

namespace poolkv {
namespace {

using protocol::CheckIn;
using testing::IsEmpty;

constexpr protocol::FleetId kOtherFleet{7};

class HearsayTest : public testing::Test {
 protected:
  void tell(const CheckIn& check_in) {
    link_ = successor(link_);
    rig_.frontend().on_link_up(link_, protocol::Party::kOwner, "liar", kNewestFormat);
    ASSERT_TRUE(rig_.frontend().on_batch(link_, encode<protocol::ToMaster>(check_in), rig_.now()));
    rig_.pass(50ms);
  }

  protocol::MasterStatus status() { return rig_.master().status(rig_.now()); }

  Rig rig_;
  LinkId link_{100};
};

TEST_F(HearsayTest, NoOwnerClaimsTheAddressOfAMasterWhoseFleetHasOwners) {
  tell({.fleet = kOtherFleet, .masters = {{.name = "x"}}});
  EXPECT_THAT(status().claimants, IsEmpty());
}

TEST_F(HearsayTest, NoOwnerClaimsTheAddressOfAMasterThatKnowsNoFleet) {
  tell({.fleet = kOtherFleet, .masters = {{.name = "x"}}});
  rig_.master().close(kRootGroup);
  EXPECT_THAT(status().claimants, IsEmpty());
}

TEST_F(HearsayTest, AListOfMastersThatNoFleetCouldHaveIsNotKept) {
  const auto tell_of = [&](std::vector<protocol::MasterInfo> masters) {
    tell({.fleet = status().fleet, .known_version = LogIndex{1000}, .masters = std::move(masters)});
    return status().hearsay.masters.size();
  };
  const protocol::MasterInfo sound{.name = "x", .address = "host:7100"};
  const std::string endless(kMiB, 'x');

  EXPECT_EQ(tell_of({{.name = endless, .address = sound.address}}), 0);
  EXPECT_EQ(tell_of({{.name = sound.name, .address = endless}}), 0);
  EXPECT_EQ(tell_of(std::vector(1000, sound)), 0);
  EXPECT_EQ(tell_of({sound}), 1);
}

}  // namespace
}  // namespace poolkv
