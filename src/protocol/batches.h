#pragma once

#include <vector>

#include "base/codec.h"
#include "base/reuse.h"

namespace poolkv::protocol {

// Messages that wait for one link, in order.
class Batches {
 public:
  bool empty() const { return bytes_.empty(); }

  // A link can be older than a message only in the moment after an upgrade is finished. No message
  // may go missing from a link that stays up, so its peer is then made to hang up.
  template <class Message>
  static void encode_for_link(const Message& message, Format format, Bytes& bytes) {
    if (!try_encode(message, format, bytes)) {
      bytes.push_back(kNoMessagesTag);
    }
  }

  template <class Message>
  void add(const Message& message, Format format) {
    cut_if_full();
    encode_for_link(message, format, bytes_);
  }
  void add_encoded(ByteSpan message) {
    cut_if_full();
    bytes_.insert(bytes_.end(), message.begin(), message.end());
  }

  // Calls `transmit(batch)` until none is left.
  void drain(auto transmit) {
    size_t start = 0;
    for (const size_t cut : cuts_) {
      transmit(ByteSpan(bytes_).subspan(start, cut - start));
      start = cut;
    }
    if (!empty()) {
      transmit(ByteSpan(bytes_).subspan(start));
    }
    cuts_.clear();
    clear_for_reuse(bytes_);
  }

 private:
  // A batch is cut after the message that passes this, to keep it far below a frame's limit.
  static constexpr size_t kBatchBytes = 128 * kKiB;
  static constexpr std::byte kNoMessagesTag{0xff};

  void cut_if_full() {
    if (bytes_.size() - (cuts_.empty() ? 0 : cuts_.back()) >= kBatchBytes) {
      cuts_.push_back(bytes_.size());
    }
  }

  Bytes bytes_;
  std::vector<size_t> cuts_;
};

}  // namespace poolkv::protocol
