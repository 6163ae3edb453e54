#pragma once

#include <gtest/gtest.h>

#include "unit/cores/rig.h"

namespace poolkv {

// Owners with disks, which are told to stop.
class HardStops : public testing::Test {
 protected:
  using Urgency = owner::GracefulStop::Urgency;

  static constexpr uint32_t kSize = 32 * kKiB;
  static constexpr uint64_t kInAPool = Rig::kPoolBytes / kSize;

  explicit HardStops(size_t owners = 2, bool has_keepers = false,
                     uint64_t disk_bytes = 4 * Rig::kPoolBytes)
      : rig_(owners, 2s, has_keepers, disk_bytes) {}

  static Digest key(uint64_t number) { return {number << 54, number}; }

  void put_more(uint64_t count, bool pin = false, uint32_t size = kSize) {
    for (; count > 0; --count) {
      protocol::Commit request = rig_.reserve(key(++last_), size).value();
      request.pin = pin;
      ASSERT_TRUE(rig_.call(0, request));
      rig_.pass(10ms);
    }
    rig_.pass(1s);
  }

  // The first two owners hear nothing from the master any more.
  void put_one_undecided() {
    rig_.set_latency(0, 1h);
    rig_.set_latency(1, 1h);
    rig_.request(rig_.reserve(key(++last_), kSize).value());
    rig_.pass(100ms);
  }

  uint64_t count_readable() {
    uint64_t count = 0;
    for (uint64_t number = 1; number <= last_; ++number) {
      const protocol::Read read{
          .deadline = rig_.now() + 1s, .budget_bytes = kMiB, .keys = {key(number)}};
      const auto done = std::get<protocol::ReadDone>(rig_.call(0, read).value());
      count += is_leased(done.results.at(0).status) ? 1 : 0;
    }
    return count;
  }

  template <class Condition>
  bool within(Duration span, Condition condition) {
    for (const Time end = rig_.now() + span; rig_.now() < end; rig_.pass(50ms)) {
      if (condition()) {
        return true;
      }
    }
    return false;
  }

  bool goes(size_t host, Duration span = 5s, bool is_overdue = false) {
    rig_.owner(host).leave();
    return within(span, [&] { return rig_.owner(host).try_to_go(is_overdue, rig_.now()); });
  }

  void write_nothing_more() {
    rig_.owner(0).set_disk_write_limit(1);
    rig_.owner(1).set_disk_write_limit(1);
  }

  bool both_go(Duration span) {
    return within(span, [&] {
      const bool has_first_gone = rig_.owner(0).try_to_go(false, rig_.now());
      return rig_.owner(1).try_to_go(false, rig_.now()) && has_first_gone;
    });
  }

  void lose_masters(size_t host) {
    rig_.set_latency(host, 1h);
    rig_.owner(host).on_link_down(LinkId{1}, rig_.now());
  }

  void send_away(size_t host) {
    ASSERT_TRUE(rig_.owner(host).announce_restart(rig_.now()));
    ASSERT_TRUE(within(2s, [&] { return rig_.owner(host).may_stop_for_restart(rig_.now()); }));
  }

  void stop_both() {
    rig_.owner(0).leave();
    rig_.owner(1).leave();
  }

  void expect_all_on_closed_disk(size_t host) {
    EXPECT_TRUE(rig_.drive(host).label().is_closed_cleanly);
    for (uint64_t number = 1; number <= last_; ++number) {
      EXPECT_NE(rig_.drive(host).row_of(key(number)), nullptr) << number;
    }
  }

  void boot_both() {
    rig_.restart(0);
    rig_.restart(1);
    ASSERT_TRUE(within(5s, [&] {
      return std::ranges::none_of(rig_.master().status(rig_.now()).owners, protocol::is_reclaiming,
                                  &protocol::OwnerStatus::member);
    }));
  }

  Rig rig_;
  uint64_t last_ = 0;
};

}  // namespace poolkv
