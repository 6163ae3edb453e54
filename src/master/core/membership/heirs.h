// Which fenced incarnations the root awaits. That ends only by the heir's word, by a run that comes
// without the pool, or by an operator's order: never by a timer.
#pragma once

#include "master/core/membership/roster.h"

namespace poolkv::master {

// Each run of a crash loop may have reclaimed something, so each is awaited. So many are listed,
// and for the rest see Roster::Unlisted.
inline constexpr size_t kMostAwaitedRuns = 256;

// For the run that registers with `pool` in the place of `predecessor`.
protocol::KeptPool pool_of_successor(const protocol::Member& predecessor, protocol::PoolId pool);

// Whether the predecessor has used a disk, whose copies would end with this registration.
bool leaves_disk_behind(const protocol::Register& successor, const protocol::Member& predecessor);

bool is_news(const protocol::PoolReport& report, const protocol::KeptPool& pool);
void take_report(const protocol::PoolReport& report, protocol::KeptPool& pool);

Roster::Pool pool_in_roster(const protocol::Member& member);

}  // namespace poolkv::master
