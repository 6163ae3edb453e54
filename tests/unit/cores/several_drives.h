#pragma once

#include <gtest/gtest.h>

#include "unit/cores/rig.h"

namespace poolkv {

// Each of the two owners holds every value, and has three drives.
class SeveralDrives : public testing::Test {
 protected:
  static constexpr uint32_t kSize = 32 * kKiB;
  static constexpr uint64_t kInAPool = Rig::kPoolBytes / kSize;
  static constexpr uint64_t kDriveBytes = 2 * Rig::kPoolBytes;

  static Digest key(uint64_t number) { return {number << 54, number}; }

  void put_more(uint64_t count, bool pin = false, uint32_t size = kSize) {
    for (; count > 0; --count) {
      protocol::Commit request = rig_.reserve(key(++last_), size).value();
      request.pin = pin;
      ASSERT_TRUE(rig_.call(0, request));
      rig_.pass(10ms);
    }
    rig_.pass(3s);
  }

  uint64_t count_readable(size_t host = 0) {
    uint64_t count = 0;
    for (uint64_t number = 1; number <= last_; ++number) {
      const protocol::Read read{
          .deadline = rig_.now() + 1s, .budget_bytes = kMiB, .keys = {key(number)}};
      const auto done = std::get<protocol::ReadDone>(rig_.call(host, read).value());
      count += is_leased(done.results.at(0).status) ? 1 : 0;
    }
    return count;
  }

  // On the first owner's drives, from this one on.
  uint64_t count_written(size_t first_drive = 0) {
    uint64_t count = 0;
    for (uint64_t number = 1; number <= last_; ++number) {
      const auto has_it = [&](const MemoryDrive& one) {
        return one.row_of(key(number)) != nullptr;
      };
      count += std::ranges::any_of(rig_.drives(0) | std::views::drop(first_drive), has_it) ? 1 : 0;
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

  bool goes(size_t host, Duration span = 5s) {
    rig_.owner(host).leave();
    return within(span, [&] { return rig_.owner(host).try_to_go(false, rig_.now()); });
  }

  bool finishes(size_t host = 0, Duration span = 10s) {
    rig_.pass(100ms);
    return within(span, [&] { return status(host).member.pool->awaited.empty(); });
  }

  void boot_on(std::deque<MemoryDrive> drives) {
    rig_.end(0);
    rig_.drives(0) = std::move(drives);
    rig_.restart(0);
  }

  // So the first owner has the last copies.
  void lose_second_owner() {
    rig_.end(1);
    rig_.give({.action = protocol::Action::kRemoveOwner,
               .name = status(1).member.identity.name,
               .is_forced = true});
    rig_.pass(2 * protocol::kSilentAfter);
  }

  // The first drive hangs until its values are on the others, which have yet to sync.
  void move_last_copies() {
    put_more(8);
    lose_second_owner();
    rig_.drive(0, 0).set_hanging(true);
    ASSERT_TRUE(within(20s, [&] { return count_written(1) == last_; }));
  }

  // After that the owner ends, and the new rows turn out to lack their bytes.
  void damage_moved_rows() {
    rig_.end(0);
    for (MemoryDrive& drive : rig_.drives(0) | std::views::drop(1)) {
      for (const owner::DiskRow& row : rig_.drive(0, 0).rows()) {
        drive.damage(row.value.id);
      }
    }
  }

  uint64_t count_rows() {
    uint64_t count = 0;
    for (const MemoryDrive& drive : rig_.drives(0)) {
      for (uint64_t number = 1; number <= last_; ++number) {
        count += std::ranges::count(drive.rows(), key(number),
                                    [](const owner::DiskRow& row) { return row.value.key; });
      }
    }
    return count;
  }

  protocol::OwnerStatus status(size_t host = 0) {
    return rig_.master().status(rig_.now()).owners.at(host);
  }
  protocol::DiskReport disk() { return *rig_.owner(0).report(rig_.now()).disk; }
  protocol::DiskState state_of(size_t drive) { return disk().drives->at(drive).state; }

  Rig rig_{2, 2s, /*has_keepers=*/false, kDriveBytes, /*drives=*/3};
  uint64_t last_ = 0;
};

}  // namespace poolkv
