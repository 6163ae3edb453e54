#pragma once

#include <optional>

#include "owner/disk/witness_files.h"
#include "protocol/disk.h"

namespace poolkv::owner {

// How far the witness record is durable, in versions of the root, and whether its folder works. It
// follows one write at a time.
class RecordProgress {
 public:
  explicit RecordProgress(const WitnessFiles& files) : files_(files) {}

  // That write has all that the owner had seen at `version`.
  void on_written(WitnessFiles::Ticket ticket, LogIndex version, Time now) {
    if (followed_ && files_.is_durable(followed_->ticket)) {
      synced_through_ = std::exchange(followed_, std::nullopt)->version;
    }
    followed_ = followed_.value_or(Write{ticket, version, now});
  }

  LogIndex synced_through() const { return synced_through_.value_or(LogIndex{}); }
  // Not before a first write of this run is durable, so that a rollout stops at a bad folder.
  bool works(Time now) const { return synced_through_ && now < followed_->at + kLongestSync; }

 private:
  struct Write {
    WitnessFiles::Ticket ticket{};
    LogIndex version{};
    Time at;
  };

  static constexpr Duration kLongestSync = 10s;  // By then a write's usual deadline has passed.

  const WitnessFiles& files_;
  std::optional<Write> followed_;
  std::optional<LogIndex> synced_through_;
};

}  // namespace poolkv::owner
