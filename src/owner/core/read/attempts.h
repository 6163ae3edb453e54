#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <algorithm>
#include <array>
#include <optional>
#include <vector>

#include "protocol/timing.h"
#include "protocol/zones.h"
#include "transfer/transport.h"

namespace poolkv::owner {

// How long one source after another may be silent. The first is well under a restore's p99. A false
// alarm costs no bytes, since a source that was not running finds the ask withdrawn.
//
// A source that shares its link among several readers looks stalled for less than the last. And two
// relays that are silent at once are more likely short of cores than stopped: the holders would be
// too, if every reader turned to them sooner.
inline constexpr std::array<Duration, 4> kWaitsForASource{2ms, 8ms, 32ms, 400ms};

// To turn to a source that would take `delay` longer gains nothing before that much has gone by.
constexpr Duration wait_for_a_source(size_t silences, Duration delay) {
  return std::max(kWaitsForASource.at(silences), std::min(delay, kWaitsForASource[2]));
}

// It may only have been waiting for a core. If not, the leaders name it last before this is over.
inline constexpr Duration kDoubtAfterHedge = protocol::kRenewalOverdue + 50ms;

struct RankedSource {
  Incarnation owner{};
  bool is_named = false;  // By the leader. A holder that is named is listed twice.
};
using RankedSources = absl::InlinedVector<RankedSource, protocol::kMaxReplicas + 2>;

// By their delays. Holders that the leader has not named are as good as those that it has, unless
// it names a relay to spare them.
RankedSources rank_sources(const protocol::Sources& named, const protocol::Holders& holders,
                           absl::FunctionRef<Duration(Incarnation)> delay_of);

// Whom one fetch asks, and how long it waits for each. It goes back and forth between the first two
// sources, waiting longer each time, and turns to a third only when one of them is out. See
// journal/slow-sources.md.
class Attempts {
 public:
  // In the order in which to try them. A relay is a source that is not a holder. `delay` is how
  // much longer a slow one would take. If the first two share a zone, the next from elsewhere is
  // second.
  void add(transfer::Peer source, bool is_relay, Duration delay = {}, protocol::ZoneId zone = {});

  bool are_over() const { return sources_.empty(); }
  const transfer::Peer& source() const { return sources_.front().peer; }
  // When to ask the other source, if this one has sent nothing at all. Empty if patience decides.
  std::optional<Duration> hedge() const;
  Duration patience() const;
  Duration patience_if_busy() const;

  // From now on no source is left before the longest wait.
  void slow_down();

  // Either of these ends an attempt.
  void on_silence();
  void on_refusal() { sources_.erase(sources_.begin()); }

 private:
  struct Source {
    transfer::Peer peer;
    bool is_relay = false;
    Duration delay{};
    protocol::ZoneId zone{};
  };

  Duration wait() const;

  std::vector<Source> sources_;
  size_t silences_ = 0;
};

}  // namespace poolkv::owner
