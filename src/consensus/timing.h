#pragma once

#include "base/clock.h"

namespace poolkv::consensus {

// A leader counts its lease from when it sent a beat. A follower that answers the beat helps elect
// nobody for `kPromise` from when it got it. Safety rests on these two; the rest cost time.
inline constexpr Duration kLeaderLease = 380ms;
inline constexpr Duration kPromise = with_drift(kLeaderLease);

// Timers are looked at each tick, and beats and queries go out at every second one.
inline constexpr Duration kTick = 25ms;

// Followers campaign one after another, this far apart, in the order of the placement.
inline constexpr Duration kCampaignStagger = 2 * kTick;

// A master that was not run for this long blames itself for the silence, and listens for as long
// again before it campaigns or steps down.
inline constexpr Duration kOwnStall = 150ms;

// Where one master is run late, so may the others be. It waits that much longer, several times
// over, before it campaigns or steps down, and gets back to normal within some seconds.
inline constexpr Duration kMostPatience = 3s;

// Where beats have lately come late, a silence is more likely another stall than a failure. A
// follower then waits longer, but only so long that a failover still takes under a second.
inline constexpr Duration kMostUnrest = 200ms;

// A disk that has made no headway for this long is stalled.
inline constexpr Duration kDiskStall = 1s;
// Where all disks take up to this long for each headway, the groups still keep their leaders.
inline constexpr Duration kSlowestDisk = 3s;

// A group that has had no leader for this long is not about to elect one in the ordinary way.
inline constexpr Duration kLeaderless = 1s;

}  // namespace poolkv::consensus
