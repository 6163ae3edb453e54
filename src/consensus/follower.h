#pragma once

#include <map>

#include "consensus/leadership/candidacy.h"
#include "consensus/recovery/admission.h"
#include "consensus/snapshot/catch_up.h"
#include "consensus/timing.h"

namespace poolkv::consensus {

// What a leader knows of one follower, besides what raft does.
struct Follower {
  bool has_promised_until(Time time) const { return time < promised + kLeaderLease; }

  Time promised;     // When the latest beat that it answered was sent.
  Time heard;        // When that or any later answer came.
  Time could_write;  // When the latest beat that it answered with a working disk was sent.
  bool keeps_up = false;
  Time sound_until;
  LogIndex needs_from{};

  Candidacy candidacy;
  Admission admission;
  CatchUp catch_up;
};

using Followers = std::map<MasterId, Follower>;

}  // namespace poolkv::consensus
