#include "consensus/peers.h"

#include "base/codec.h"

namespace poolkv::consensus {
namespace {

constexpr size_t kFullFrame = kMiB;

}  // namespace

Peers::Peers(MasterId self, RunId run, Network& network)
    : self_(self), run_(run), network_(network) {}

void Peers::meet(MasterId master) {
  if (master != self_) {
    peers_.try_emplace(master);
  }
}

void Peers::send(MasterId to, const Message& message) {
  Bytes& frame = frame_for(peers_[to]);
  encode(message, frame);
  if (frame.size() >= kFullFrame) {
    network_.send(to, frame);
    frame.clear();
  }
}

void Peers::broadcast(const Message& message) {
  for (const auto& [master, peer] : peers_) {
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

bool Peers::is_new_run(MasterId from, const FrameHeader& header) const {
  const auto peer = peers_.find(from);
  return peer == peers_.end() || peer->second.run != header.from;
}

bool Peers::accept(MasterId from, const FrameHeader& header) {
  Peer& peer = peers_[from];
  if (header.from != peer.run) {
    peer = Peer{.run = header.from};
  }
  if (header.to != run_) {
    frame_for(peer);  // Even an empty frame tells it which run this is.
  }
  const bool is_in_order = header.sequence > peer.last_received;
  peer.last_received = std::max(peer.last_received, header.sequence);
  return is_in_order && header.to == run_;
}

Bytes& Peers::frame_for(Peer& peer) {
  if (peer.frame.empty()) {
    encode(FrameHeader{.from = run_, .to = peer.run, .sequence = ++sequence_}, peer.frame);
  }
  return peer.frame;
}

}  // namespace poolkv::consensus
