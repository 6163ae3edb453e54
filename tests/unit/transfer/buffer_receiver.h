#pragma once

#include <map>

#include "transfer/tcp/reply_stream.h"

namespace poolkv::transfer {

// Receives each ask that it is told of into a buffer of its own.
class BufferReceiver : public ReplyStream::Receiver {
 public:
  void expect(AskId ask, size_t size) { open_[ask] = buffers_[ask] = Bytes(size); }
  bool is_done() const { return open_.empty(); }
  // Empty if it was declined.
  std::optional<std::string_view> text(AskId ask) const {
    return buffers_.contains(ask) ? std::optional(as_text(buffers_.at(ask))) : std::nullopt;
  }

  std::optional<uint32_t> awaited(AskId ask) override {
    return open_.contains(ask) ? std::optional<uint32_t>(open_[ask].size()) : std::nullopt;
  }
  std::span<const MutableByteSpan> places(AskId ask) override { return {&open_.at(ask), 1}; }
  void on_bytes(AskId ask, ByteSpan bytes) override {
    MutableByteSpan& rest = open_.at(ask);
    if (bytes.data() != rest.data()) {
      copy_bytes(bytes, rest.data());
    }
    rest = rest.subspan(bytes.size());
    if (rest.empty()) {
      open_.erase(ask);
    }
  }
  void on_declined(AskId ask) override {
    open_.erase(ask);
    buffers_.erase(ask);
  }

 private:
  std::map<AskId, Bytes> buffers_;
  std::map<AskId, MutableByteSpan> open_;
};

}  // namespace poolkv::transfer
