#pragma once

#include "base/spinning_mutex.h"
#include "master/core/frontend/signal.h"
#include "protocol/batches.h"
#include "protocol/control.h"

namespace poolkv::master {

enum class Urgency : uint8_t {
  // For what nobody is waiting for. It rides with the next urgent message, and costs a send of its
  // own only if the link stays quiet for a whole turn.
  kLazy,
  kSoon,  // For what no read is waiting for. It is lazy while the link's thread is crowded.
  kNow,
};

// Those of one link thread's links that have something urgent to send.
class UrgentLinks {
 public:
  void add(LinkId link);  // Any thread.
  // Swaps the list for `links`, which is empty.
  void take(std::vector<LinkId>& links);
  Signal& signal() { return signal_; }

 private:
  Signal signal_;
  SpinningMutex mutex_;
  std::vector<LinkId> links_;
};

// What waits to be sent on one link. Any thread adds to it, and only the link's own thread sends.
class alignas(64) LinkQueue {
 public:
  LinkQueue(LinkId link, Format format, UrgentLinks& home)
      : format_(format), link_(link), home_(home) {}

  Format format() const { return format_; }

  void send(const protocol::FromMaster& message, Urgency urgency = Urgency::kNow);
  void send_encoded(ByteSpan message, Urgency urgency);

  // The rest is for the link's thread.

  // It will call `take` without being asked.
  void attend();
  // Makes urgent what has waited since the last turn.
  void end_lazy_turn(bool is_crowded);
  // Swaps all that waits for `batches`, which is empty, if any of it is urgent.
  void take(protocol::Batches& batches);
  // Later messages are dropped.
  void close();

 private:
  void heed(Urgency urgency);
  void make_urgent();

  SpinningMutex mutex_;
  bool is_open_ = true;
  bool is_urgent_ = false;
  bool is_attended_ = false;
  bool has_waited_ = false;
  bool is_crowded_ = false;
  const Format format_;
  protocol::Batches batches_;
  const LinkId link_;
  UrgentLinks& home_;
};

}  // namespace poolkv::master
