#pragma once

#include <algorithm>

#include "owner/core/copies/copy.h"
#include "protocol/read_times.h"

namespace poolkv::owner {

// How a read has spent its wait for a copy's bytes. It may have joined a fetch that was under way.
inline protocol::ReadTimes fetch_times(const Copy& copy, Time since, Time now) {
  const Time had_room = copy.extent ? std::clamp(copy.fetch_had_room, since, now) : now;
  const Duration connecting = std::min(copy.fetch_connecting, now - had_room);
  return {
      .room = had_room - since, .connecting = connecting, .transfer = now - had_room - connecting};
}

}  // namespace poolkv::owner
