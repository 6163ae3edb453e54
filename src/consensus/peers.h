#pragma once

#include <map>

#include "consensus/messages.h"
#include "consensus/network.h"

namespace poolkv::consensus {

// The other masters. All groups' messages to one of them travel in one frame.
class Peers {
 public:
  Peers(MasterId self, RunId run, Network& network);

  void meet(MasterId master);
  void send(MasterId to, const Message& message);
  void broadcast(const Message& message);
  void flush();

  // If so, the sender may have lost anything.
  bool is_new_run(MasterId from, const FrameHeader& header) const;
  // False if the frame was overtaken, or meant for another run.
  bool accept(MasterId from, const FrameHeader& header);

 private:
  struct Peer {
    RunId run{};
    uint64_t last_received = 0;
    Bytes frame;
  };

  Bytes& frame_for(Peer& peer);

  MasterId self_;
  RunId run_;
  Network& network_;
  std::map<MasterId, Peer> peers_;
  uint64_t sequence_ = 0;
};

}  // namespace poolkv::consensus
