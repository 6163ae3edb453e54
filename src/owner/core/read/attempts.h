#pragma once

#include <vector>

#include "transfer/transport.h"

namespace poolkv::owner {

// Whom one fetch asks, in what order, and how long it waits for each: see journal/fan-out.md.
class Attempts {
 public:
  // In the order in which to try them. A relay is a source that is not a holder.
  void add(transfer::Peer source, bool is_relay);

  bool are_over() const { return next_ == attempts_.size(); }
  const transfer::Peer& source() const { return attempts_[next_].source; }
  Duration patience() const;
  Duration patience_once_heard() const;

  // Either of these ends an attempt.
  void on_silence();
  void on_refusal() { ++next_; }

 private:
  enum class Round : uint8_t { kFirst, kBeforeHolders, kLast };

  struct Attempt {
    transfer::Peer source;
    bool is_relay = false;
    Round round = Round::kFirst;
  };

  bool has_untried_source() const;

  std::vector<Attempt> attempts_;
  size_t next_ = 0;
  size_t silent_relays_ = 0;
};

}  // namespace poolkv::owner
