#include "consensus/peers.h"

#include <utility>

#include "base/format_mark.h"
#include "base/sabotage.h"

namespace poolkv::consensus {
namespace {

constexpr size_t kFullFrame = kMiB;

}  // namespace

Peers::Peers(MasterId self, RunTable& runs, Network& network)
    : self_(self), runs_(runs), network_(network) {}

void Peers::run_as(RunId run) {
  run_ = run;
  for (auto& [master, peer] : peers_) {
    peer = {};
  }
}

void Peers::raise_format(Format format) {
  if (format > format_) {
    flush();
    format_ = format;
  }
}

void Peers::send(MasterId to, const Message& message) {
  Bytes& frame = frame_for(to);
  encode(message, format_, frame);
  if (frame.size() >= kFullFrame) {
    network_.send(to, frame);
    frame.clear();
  }
}

void Peers::broadcast(const Message& message) {
  for (const MasterId master : network_.connected()) {
    send(master, message);
  }
}

void Peers::flush() {
  for (auto& [master, peer] : peers_) {
    if (!peer.frame.empty()) {
      network_.send(master, peer.frame);
      peer.frame.clear();
    }
  }
}

void Peers::tick() {
  flush();
  for (auto& [master, peer] : peers_) {
    // The table tells any earlier run of that master that it is superseded.
    if (std::exchange(peer.owes_frame, false)) {
      peer.echoed_version = 0;
      frame_for(master);
    }
  }
}

std::vector<Run> Peers::new_runs(MasterId from, const FrameHeader& header) const {
  std::vector<Run> runs;
  if (!enforced(Safeguard::kFenceOldRuns)) {
    return header.from == runs_.latest(from) ? runs : std::vector<Run>{{from, header.from}};
  }
  for (const Run& run : header.runs) {
    if (run.id > runs_.latest(run.master)) {
      runs.push_back(run);
    }
  }
  if (header.from > runs_.latest(from)) {
    std::erase_if(runs, [&](const Run& run) { return run.master == from && run.id < header.from; });
    runs.insert(runs.begin(), {from, header.from});
  }
  return runs;
}

void Peers::adopt(const std::vector<Run>& runs) {
  flush();  // So that every later message follows a header with the new table.
  for (const Run& run : runs) {
    runs_.add(run);
    if (run.master != self_) {
      peers_[run.master] = {};
    }
  }
  runs_.write();
}

bool Peers::accept(MasterId from, const FrameHeader& header) {
  Peer& peer = peers_[from];
  if (header.from != runs_.latest(from)) {
    peer.owes_frame = true;
    return false;
  }
  if (header.to != run_) {
    frame_for(from);  // Even an empty frame tells it which run this is.
  }
  const bool is_in_order = header.sequence > peer.last_received;
  peer.last_received = std::max(peer.last_received, header.sequence);
  if (!is_in_order || header.to != run_) {
    return false;
  }
  peer.their_version = header.runs_version;
  peer.echoed_version = header.echoed_version;
  return true;
}

Bytes& Peers::frame_for(MasterId master) {
  Peer& peer = peers_[master];
  if (peer.frame.empty()) {
    const bool lacks_table = peer.echoed_version < runs_.version();
    append_mark(format_, peer.frame);
    encode(FrameHeader{.from = run_,
                       .to = runs_.latest(master),
                       .sequence = ++sequence_,
                       .runs_version = runs_.version(),
                       .echoed_version = peer.their_version,
                       .runs = lacks_table ? runs_.all() : std::vector<Run>()},
           format_, peer.frame);
  }
  return peer.frame;
}

}  // namespace poolkv::consensus
