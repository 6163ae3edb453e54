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
  void listen_from(Time now) { may_run_until_ = now + kLongestSilence; }
  void set_disk_format(Format format) { is_disk_older_ = format < kOldestPeerFormat; }

  // For each peer that greets.
  Result<> vet(net::Role role, FormatRange offered, Time now) {
    if (!is_disk_older_ || role == net::Role::kOperator || offered.oldest >= kOldestPeerFormat) {
      return {};
    }
    listen_from(now);
    return Error{ErrorCode::kRefused,
                 "it is of an earlier release, and this master's disk is not yet of "
                 "format " +
                     to_string(kOldestPeerFormat) + ". " + kWayUpFromOlderFormat};
  }

  bool may_any_run(Time now) const { return now < may_run_until_.load(); }

 private:
  // A daemon that runs dials each master several times a second, or after a connection's timeout.
  static constexpr Duration kLongestSilence = 3s;

  std::atomic<bool> is_disk_older_ = true;
  std::atomic<Time> may_run_until_;
};

}  // namespace poolkv::master
