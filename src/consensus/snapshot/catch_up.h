#pragma once

#include <memory>
#include <optional>

#include "consensus/snapshot/snapshot_stream.h"
#include "consensus/timing.h"

namespace poolkv::consensus {

// Brings one follower up to date by a snapshot: it waits for its turn, is sent one, and saves it.
class CatchUp {
 public:
  bool is_wanted() const { return is_wanted_; }
  bool is_under_way() const { return sender_ || sent_; }

  void want() { is_wanted_ = true; }

  void begin(std::unique_ptr<SnapshotSender> sender) {
    is_wanted_ = false;
    sender_ = std::move(sender);
  }

  void on_taken(const ChunkTaken& taken, Time now) {
    if (sender_) {
      sender_->on_taken(taken, now);
    }
  }

  // True if it has just ended, well or not. `answered` is when the latest beat that the follower
  // has answered was sent.
  [[nodiscard]] bool advance(Time answered, Time now) {
    if (sender_) {
      sender_->fill_window(now);
      if (sender_->is_done() || sender_->has_failed(answered, now)) {
        sender_.reset();
        sent_ = now;
      }
    } else if (sent_ && answered > *sent_ + 4 * kTick) {
      // It answers no beat while it saves a snapshot, and acknowledges the snapshot first.
      sent_.reset();
      return true;
    }
    return false;
  }

 private:
  bool is_wanted_ = false;
  std::unique_ptr<SnapshotSender> sender_;
  std::optional<Time> sent_;
};

}  // namespace poolkv::consensus
