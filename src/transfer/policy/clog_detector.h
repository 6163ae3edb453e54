#pragma once

#include <algorithm>
#include <atomic>
#include <optional>
#include <utility>

#include "base/bytes.h"
#include "net/io/socket.h"

namespace poolkv::transfer {

// A connection can go on for ever at a few bytes a second, as when one bit of its handshake's
// window scale was flipped. Its pulls give up, but only a new connection cures it.
class ClogDetector {
 public:
  // From any thread.
  void note_given_up() { has_given_up_ = true; }

  // Call it twice a second. It counts calls and not time, so a pause of our own proves nothing.
  bool is_clogged(bool is_within_chunk, uint64_t received, std::optional<net::SendProgress> sent) {
    ++calls_since_received_;
    if (!is_within_chunk || received >= received_ + kLeastBytes) {
      received_ = received;
      calls_since_received_ = 0;
    }
    calls_since_delivered_ += sent ? 1 : 0;
    if (sent && sent->delivered >= accepted_) {
      accepted_ = sent->accepted;
      calls_since_delivered_ = 0;
    }
    return std::max(calls_since_received_, calls_since_delivered_) > kMostCalls ||
           keeps_failing(received) || (sent && stays_narrow(sent->window));
  }

 private:
  static constexpr int kMostCalls = 6;
  static constexpr int kMostFailures = 2;
  static constexpr uint64_t kLeastBytes = 768 * kKiB;

  // No receiver offers such a window for long, so its scale has been lost. A few requests then come
  // seconds late, but steadily, and no pull is given up.
  bool stays_narrow(uint32_t window) {
    const bool is_narrow = window > 0 && window < kKiB;
    return std::exchange(was_narrow_, is_narrow) && is_narrow;
  }

  // Under a light load nothing piles up, and still every pull may be too late.
  bool keeps_failing(uint64_t received) {
    if (received >= received_when_well_ + kLeastBytes) {
      received_when_well_ = received;
      failures_ = 0;
    }
    failures_ += has_given_up_.exchange(false) ? 1 : 0;
    return failures_ > kMostFailures;
  }

  uint64_t received_ = 0;
  uint64_t accepted_ = 0;
  int calls_since_received_ = 0;
  int calls_since_delivered_ = 0;
  std::atomic<bool> has_given_up_ = false;
  uint64_t received_when_well_ = 0;
  bool was_narrow_ = false;
  int failures_ = 0;  // Calls before which some pull was given up.
};

}  // namespace poolkv::transfer
