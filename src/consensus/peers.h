#pragma once

#include <map>

#include "consensus/messages.h"
#include "consensus/network.h"
#include "consensus/recovery/run_table.h"

namespace poolkv::consensus {

// The other masters. All groups' messages to one of them travel in one frame, which only the latest
// run of that master acts on, and only if it comes from the latest run of this one.
class Peers {
 public:
  Peers(MasterId self, RunTable& runs, Network& network);

  // Before anything is sent. Only a run that has not taken part may call it again, with a higher
  // id.
  void run_as(RunId run);
  RunId run() const { return run_; }
  // Some replica has got a floor, and so relies on the others' knowing this run.
  void take_part() { has_taken_part_ = true; }
  bool has_taken_part() const { return has_taken_part_; }

  void raise_format(Format format);
  void send(MasterId to, const Message& message);
  void broadcast(const Message& message);  // To all that are connected.
  void flush();
  // Tells the runs that were turned away why.
  void tick();

  // The runs that the frame tells of, its sender's included, that are later than those known. Each
  // may have lost anything. Pass them to `adopt`, and then the header to `accept`.
  std::vector<Run> new_runs(MasterId from, const FrameHeader& header) const;
  void adopt(const std::vector<Run>& runs);
  // False if the frame was overtaken, or is from or for another run.
  bool accept(MasterId from, const FrameHeader& header);

 private:
  struct Peer {
    uint64_t last_received = 0;
    uint64_t their_version = 0;   // Of its RunTable, as far as that has been adopted here.
    uint64_t echoed_version = 0;  // Of ours, as far as it has adopted that.
    bool owes_frame = false;      // At the next tick, even if there is no message for it.
    Bytes frame;
  };

  Bytes& frame_for(MasterId master);

  MasterId self_;
  RunId run_;
  bool has_taken_part_ = false;
  RunTable& runs_;
  Network& network_;
  std::map<MasterId, Peer> peers_;
  uint64_t sequence_ = 0;
  Format format_ = kOldestFormat;
};

}  // namespace poolkv::consensus
