#pragma once

#include <poolkv/result.h>

#include <atomic>

#include "base/clock.h"
#include "base/format.h"
#include "net/tls/credentials.h"

namespace poolkv::master {

// Keeps a master out of a fleet that still runs in a format before kOldestPeerFormat.
//
// This program can read such a fleet's disks, but not serve it. So while its own disk has such a
// format, it links with no daemon that offers one. To those it is a master that is down, and its
// disk stays as the earlier release can read it. A stopped fleet has no such daemon, and only then
// may the root raise the format. Any thread may call this.
class OlderDaemons {
 public:
  // Silence is counted in ticks of the thread that listens, so that a stall does not pass for it.
  static constexpr Duration kTick = 100ms;
  void on_tick() { silent_ticks_ += may_any_run() ? 1 : 0; }

  void set_disk_format(Format format) { is_disk_older_ = format < kOldestPeerFormat; }

  // For each peer that greets.
  Result<> vet(net::Role role, FormatRange offered) {
    if (!is_disk_older_ || role == net::Role::kOperator || offered.oldest >= kOldestPeerFormat) {
      return {};
    }
    silent_ticks_ = 0;
    return Error{ErrorCode::kRefused,
                 "it is of an earlier release, and this master's disk is not yet of format " +
                     to_string(kOldestPeerFormat) + ". " + kWayUpFromOlderFormat};
  }

  bool may_any_run() const { return silent_ticks_ < kLongestSilence / kTick; }

 private:
  // A daemon that runs dials each master several times a second, or after a connection's timeout.
  static constexpr Duration kLongestSilence = 3s;

  std::atomic<bool> is_disk_older_ = true;
  std::atomic<int64_t> silent_ticks_ = 0;
};

}  // namespace poolkv::master
