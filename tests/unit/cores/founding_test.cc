// The simulator seldom founds a fleet within a lease of the last one's end.
#include <gtest/gtest.h>

#include "protocol/timing.h"
#include "unit/cores/rig.h"

namespace poolkv {
namespace {

TEST(NewFleet, OutwaitsTheLeasesOfOneThatItReplaces) {
  const Rig rig(Rig::kOwners, 0s);
  EXPECT_GE(rig.now() - Rig::kStart, with_drift(protocol::kServingLease));
}

}  // namespace
}  // namespace poolkv
