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

  void send(LinkId link, const Message& message) {
    if (Queue* queue = add(link, message); queue && !std::exchange(queue->is_urgent, true)) {
      urgent_.push_back(link);
    }
  }

  // For what nobody is waiting for. It rides with the link's next urgent message, and costs a send
  // of its own only if the link stays quiet for a whole turn.
  void send_lazily(LinkId link, const Message& message) {
    if (Queue* queue = add(link, message); queue && !std::exchange(queue->is_lazy, true)) {
      lazy_.push_back(link);
    }
  }

  // Calls `transmit(link, batch)` for all that is due.
  template <class Transmit>
  void flush(Time now, Transmit&& transmit) {
    if (lazy_turn_.due(now)) {
      std::erase_if(lazy_, [&](LinkId link) { return !may_wait_longer(link); });
    }
    for (const LinkId link : urgent_) {
      if (Queue* queue = find(link)) {
        empty(*queue, [&](ByteSpan batch) { transmit(link, batch); });
      }
    }
    urgent_.clear();
  }

 private:
  // A batch is cut after the message that passes this, to keep it far below a frame's limit.
  static constexpr size_t kBatchBytes = 128 * kKiB;

  struct Queue {
    Bytes bytes;
    std::vector<size_t> cuts;
    bool is_urgent = false;
    bool is_lazy = false;
    bool has_waited = false;  // Through a lazy turn.
  };

  Queue* find(LinkId link) {
    const auto found = queues_.find(link);
    return found != queues_.end() ? &found->second : nullptr;
  }

  Queue* add(LinkId link, const Message& message) {
    Queue* queue = find(link);
    if (queue != nullptr) {
      if (queue->bytes.size() - (queue->cuts.empty() ? 0 : queue->cuts.back()) >= kBatchBytes) {
        queue->cuts.push_back(queue->bytes.size());
      }
      encode(message, queue->bytes);
    }
    return queue;
  }

  bool may_wait_longer(LinkId link) {
    Queue* queue = find(link);
    if (queue == nullptr) {
      return false;
    }
    queue->is_lazy = !queue->bytes.empty() && !std::exchange(queue->has_waited, true);
    if (!queue->is_lazy && !queue->bytes.empty() && !std::exchange(queue->is_urgent, true)) {
      urgent_.push_back(link);
    }
    return queue->is_lazy;
  }

  static void empty(Queue& queue, auto transmit) {
    queue.cuts.push_back(queue.bytes.size());
    size_t start = 0;
    for (const size_t cut : queue.cuts) {
      transmit(ByteSpan(queue.bytes).subspan(start, cut - start));
      start = cut;
    }
    queue.cuts.clear();
    queue.bytes.clear();
    queue.is_urgent = false;
    queue.has_waited = false;
  }

  std::unordered_map<LinkId, Queue> queues_;
  std::vector<LinkId> urgent_;
  std::vector<LinkId> lazy_;
  Ticker lazy_turn_{20ms};
};

}  // namespace poolkv::protocol
