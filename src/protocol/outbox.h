#pragma once

#include <unordered_map>
#include <vector>

#include "base/codec.h"
#include "base/ids.h"
#include "base/ticker.h"

namespace poolkv::protocol {

// Gathers each link's messages into batches, in order, so that a round of work costs one send.
template <class Message>
class Outbox {
 public:
  void open(LinkId link) { queues_.try_emplace(link); }
  // Messages to a link that is not open are dropped.
  void close(LinkId link) { queues_.erase(link); }

  void send(LinkId link, const Message& message) { add(link, message, &Queue::urgent, urgent_); }

  // For hints, which ride with the link's next urgent message if one comes soon enough.
  void send_lazily(LinkId link, const Message& message) { add(link, message, &Queue::lazy, lazy_); }

  // Calls `transmit(link, batch)` for all that is due.
  template <class Transmit>
  void flush(Time now, Transmit&& transmit) {
    flush(&Queue::urgent, urgent_, transmit);
    if (lazy_turn_.due(now)) {
      flush(&Queue::lazy, lazy_, transmit);
    }
  }

 private:
  // A batch is cut after the message that passes this, to keep it far below a frame's limit.
  static constexpr size_t kBatchBytes = 128 * kKiB;

  struct Queue {
    Bytes bytes;
    std::vector<size_t> cuts;
    bool urgent = false;
    bool lazy = false;
  };

  void add(LinkId link, const Message& message, bool Queue::*listed, std::vector<LinkId>& list) {
    const auto found = queues_.find(link);
    if (found == queues_.end()) {
      return;
    }
    Queue& queue = found->second;
    if (queue.bytes.size() - (queue.cuts.empty() ? 0 : queue.cuts.back()) >= kBatchBytes) {
      queue.cuts.push_back(queue.bytes.size());
    }
    encode(message, queue.bytes);
    if (!std::exchange(queue.*listed, true)) {
      list.push_back(link);
    }
  }

  template <class Transmit>
  void flush(bool Queue::*listed, std::vector<LinkId>& list, Transmit& transmit) {
    for (const LinkId link : list) {
      const auto found = queues_.find(link);
      if (found == queues_.end()) {
        continue;
      }
      Queue& queue = found->second;
      queue.*listed = false;
      if (queue.bytes.empty()) {
        continue;
      }
      queue.cuts.push_back(queue.bytes.size());
      size_t start = 0;
      for (const size_t cut : queue.cuts) {
        transmit(link, ByteSpan(queue.bytes).subspan(start, cut - start));
        start = cut;
      }
      queue.cuts.clear();
      queue.bytes.clear();
    }
    list.clear();
  }

  std::unordered_map<LinkId, Queue> queues_;
  std::vector<LinkId> urgent_;
  std::vector<LinkId> lazy_;
  Ticker lazy_turn_{40ms};
};

}  // namespace poolkv::protocol
