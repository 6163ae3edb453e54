// What a message from another master must be like, whatever the state of its receiver. Raft and the
// state machines trust their input, and stop the process at what they cannot carry out. A master
// with an old or an empty disk passes these checks too, since none asks whether a claim is true.
#pragma once

#include "consensus/groups.h"
#include "consensus/snapshot/snapshot.h"

namespace poolkv::consensus {

struct Envelope {
  MasterId from{};
  MasterId to{};
  Format format{};
};

bool is_well_formed(const FrameHeader& header);
bool is_well_formed(const Message& message, const Envelope& envelope,
                    const Application& application);
// Of a snapshot that a leader sends in that term.
bool is_well_formed(const SnapshotHeader& header, Term term);

}  // namespace poolkv::consensus
