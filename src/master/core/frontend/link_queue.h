#pragma once

#include <vector>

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

constexpr bool cannot_wait(Urgency urgency, bool is_crowded) {
  return urgency == Urgency::kNow || (urgency == Urgency::kSoon && !is_crowded);
}

// What waits to be sent on one link. Only the link's own thread touches it.
class LinkQueue {
 public:
  // It adds its link to `due` when it has something urgent.
  LinkQueue(LinkId link, Format format, std::vector<LinkId>& due)
      : format_(format), link_(link), due_(due) {}

  LinkId link() const { return link_; }
  Format format() const { return format_; }

  void send(const protocol::FromMaster& message, Urgency urgency = Urgency::kNow);
  void send_encoded(ByteSpan message, Urgency urgency);

  // Makes urgent what has waited since the last turn.
  void end_lazy_turn(bool is_crowded);
  // Calls `transmit(batch)` for all that waits, if any of it is urgent.
  void flush(auto transmit) {
    if (std::exchange(is_urgent_, false)) {
      has_waited_ = false;
      batches_.drain(transmit);
    }
  }

 private:
  void heed(Urgency urgency);

  bool is_urgent_ = false;
  bool has_waited_ = false;
  bool is_crowded_ = false;
  const Format format_;
  protocol::Batches batches_;
  const LinkId link_;
  std::vector<LinkId>& due_;
};

}  // namespace poolkv::master
