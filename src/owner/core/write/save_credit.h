#pragma once

#include <list>
#include <map>

#include "owner/core/context.h"
#include "owner/core/masters/master_links.h"

namespace poolkv::owner {

// What a put counts for in the credit. An empty value, too, takes a slot and messages.
constexpr uint64_t charge_for(uint32_t size) {
  return std::max<uint64_t>(size, 4 * kKiB);
}

// Bounds the bytes that this owner's workers have begun to save and that are not yet committed,
// to what the host delivers in a moment. Further writes stand in line, where they take no room,
// bandwidth or core. See journal/credit.md.
class SaveCredit {
 private:
  struct Release {
    uint64_t bytes;
    std::map<uint64_t, uint64_t>* account;
    uint64_t entry;
    void operator()(SaveCredit* credit) const;
  };

 public:
  // Its bytes count until it is destroyed or replaced.
  using Share = std::unique_ptr<SaveCredit, Release>;
  using Done = std::function<void(bool in_time)>;

  SaveCredit(Context& context, const MasterLinks& links);

  // Calls `done` once there is credit left, which may be at once. First come, first served.
  void enter(const Deadline& deadline, std::span<const uint32_t> sizes, Done done);
  // For writes whose slots have ceased to count. They have their room, so they go before the line,
  // and wait only for other puts.
  void enter_again(std::span<const uint32_t> sizes, Done done);
  // May let others out of the line.
  bool would_wait_beyond(Duration patience, WorkerId worker, std::span<const uint32_t> sizes);

  // These never fail, so that a write of any size can pass.
  //
  // What one worker has yet to fill takes at most half of the credit from the others.
  [[nodiscard]] Share take_to_fill(WorkerId worker, uint32_t size);
  // A block that waits for room holds back only those at least as large, which would wait too.
  [[nodiscard]] Share take_to_wait(uint32_t size);
  [[nodiscard]] Share take_for_silent_targets(uint32_t size);  // Likewise: they may lack room.
  [[nodiscard]] Share take_to_send(uint32_t size);
  // The value has been saved, or was there.
  void note_delivered(uint32_t size);

  // Of a write that came now, and could pass nobody.
  Duration expected_wait() const;
  uint64_t bytes_to_send() const { return to_send_.empty() ? 0 : to_send_.begin()->second; }
  bool has_line() const { return !line_.empty() || !returning_.empty(); }
  // While nothing can be committed or evicted, writes would only take the room that reads need.
  bool is_shut() const { return links_.are_all_failing_over(); }
  void poll();

 private:
  using Account = std::map<uint64_t, uint64_t>;  // Bytes, with no entry for none.

  struct Waiter {
    WorkerId worker{};
    uint64_t largest = 0;  // These two are charges.
    uint64_t bytes = 0;
    Done done;
    Alarms::Handle deadline;
  };
  using Line = std::list<Waiter>;

  static Waiter waiter_for(std::span<const uint32_t> sizes, Done done);
  static uint64_t bytes_up_to(uint64_t largest, const Account& by_charge);
  bool admits_again(const Waiter& waiter) const;
  Share take(Account& account, uint64_t entry, uint32_t size);
  Line::iterator leave(Line::iterator waiter, bool in_time);
  void measure();
  double bytes_per_second() const { return delivered_ / seconds_; }
  uint64_t limit() const;
  // What counts against every write.
  uint64_t taken_from_all() const;
  bool admits(WorkerId worker, uint64_t largest, uint64_t taken_from_all) const;

  Context& context_;
  const MasterLinks& links_;
  const uint64_t most_;
  Account to_fill_;  // By worker.
  Account to_wait_;  // By charge.
  Account stalled_;  // Likewise.
  Account to_send_;  // In one entry.

  Line line_;
  Line returning_;
  uint64_t bytes_in_line_ = 0;
  Time line_began_;
  bool may_move_ = false;

  // Fading sums over the times with a line, since only those show what the host can do.
  double delivered_;
  double seconds_;
  Time measured_at_;
};

}  // namespace poolkv::owner
