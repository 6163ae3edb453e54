#include <gtest/gtest.h>

#include "unit/cores/rig.h"

namespace poolkv {
namespace {

constexpr size_t kHosts = 4;

std::optional<size_t> host_without(Rig& rig, const Digest& key) {
  for (size_t host = 0; host < kHosts; ++host) {
    if (std::ranges::none_of(rig.owner(host).copies().by_slot(),
                             [&](const owner::Copy& copy) { return copy.value.key == key; })) {
      return host;
    }
  }
  return std::nullopt;
}

TEST(FencedSources, AGetTakesNoBytesFromASourceThatWasFencedDuringThePull) {
  constexpr Digest kKey{5, 5};
  Rig rig(kHosts);
  rig.start_put(kKey);
  rig.pass(100ms);
  owner::Owner& reader = rig.owner(host_without(rig, kKey).value());
  const size_t before = rig.pulls();
  rig.hold_next_pull();
  reader.on_request(
      WorkerId{1},
      protocol::Read{.deadline = rig.now() + 60s, .budget_bytes = kMiB, .keys = {kKey}}, rig.now());
  rig.pass(100ms);
  ASSERT_EQ(rig.pulls(), before + 1);
  const transfer::Pull held = rig.pull_log().back();

  rig.restart(rig.host_of(held.source.incarnation));
  rig.pass(2 * protocol::kRenewalInterval);
  const size_t after_the_fence = rig.pulls();
  reader.on_pulled(held.id, transfer::PullResult::kComplete, rig.now());

  ASSERT_EQ(rig.pulls(), after_the_fence + 1) << "it took the bytes";
  EXPECT_EQ(rig.pull_log().back().value.id, held.value.id);
  EXPECT_NE(rig.pull_log().back().source.incarnation, held.source.incarnation);
}

}  // namespace
}  // namespace poolkv
