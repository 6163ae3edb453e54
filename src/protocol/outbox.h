#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <queue>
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
  void set_gap(LinkId link, Duration gap) {
    if (Queue* queue = find(link)) {
      queue->gap = gap;
    }
  }

  void send(LinkId link, const Message& message) {
    if (Queue* queue = add(link, message)) {
      make_urgent(link, *queue);
    }
  }

  // Like `send`, unless the link has a gap: then it may wait until that long after the last batch.
  void send_paced(LinkId link, const Message& message) {
    Queue* queue = add(link, message);
    if (queue == nullptr) {
      return;
    }
    if (queue->gap == 0s) {
      make_urgent(link, *queue);
    } else if (!queue->due) {
      queue->due = queue->last_sent + queue->gap;
      paced_.emplace(*queue->due, link);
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
      std::erase_if(lazy_, [&](LinkId link) { return !may_wait_longer(link, now); });
    }
    for (; next_due() <= now; paced_.pop()) {
      const auto [due, link] = paced_.top();
      // It may have ridden with another batch, and a later message be waiting.
      if (Queue* queue = find(link); queue && queue->due == due) {
        make_urgent(link, *queue);
      }
    }
    for (const LinkId link : urgent_) {
      if (Queue* queue = find(link)) {
        empty(*queue, [&](ByteSpan batch) { transmit(link, batch); });
        queue->last_sent = now;
      }
    }
    urgent_.clear();
  }

  // When a paced message wants the next `flush`.
  Time next_due() const { return paced_.empty() ? Time::max() : paced_.top().first; }

 private:
  using Due = std::pair<Time, LinkId>;

  // A batch is cut after the message that passes this, to keep it far below a frame's limit.
  static constexpr size_t kBatchBytes = 128 * kKiB;

  struct Queue {
    Bytes bytes;
    std::vector<size_t> cuts;
    Duration gap{};
    Time last_sent;
    std::optional<Time> due;  // Of its paced messages.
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

  void make_urgent(LinkId link, Queue& queue) {
    if (!std::exchange(queue.is_urgent, true)) {
      urgent_.push_back(link);
    }
  }

  bool may_wait_longer(LinkId link, Time now) {
    Queue* queue = find(link);
    if (queue == nullptr) {
      return false;
    }
    const bool is_due = std::exchange(queue->has_waited, !queue->bytes.empty()) &&
                        now >= queue->last_sent + queue->gap;
    queue->is_lazy = !queue->bytes.empty() && !is_due;
    if (is_due) {
      make_urgent(link, *queue);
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
    queue.due.reset();
    queue.is_urgent = false;
    queue.has_waited = false;
  }

  absl::flat_hash_map<LinkId, Queue> queues_;
  std::vector<LinkId> urgent_;
  std::priority_queue<Due, std::vector<Due>, std::greater<>> paced_;
  std::vector<LinkId> lazy_;
  Ticker lazy_turn_{20ms};
};

}  // namespace poolkv::protocol
